import subprocess

import psycopg
import pytest
import redis
from harness import Cluster, Database, expect_failure
from harness.gateway import put_value

POOLER_URL = "postgresql://127.0.0.1:6432/postgres?user=postgres"


@expect_failure("statements wait in the queue of the pooler")
@pytest.mark.parametrize("call", ["commit", "miss"])
def test_call_succeeds_while_application_fills_pool(database: Database, cluster: Cluster, call: str) -> None:
    settings_file = database.directory / "pgbouncer.ini"
    settings_file.write_text("\n".join([
        "[databases]", f"postgres = host=127.0.0.1 port={database.port} user=postgres",
        "[pgbouncer]", "listen_addr = 127.0.0.1", "unix_socket_dir =", "auth_type = any", "pool_mode = transaction",
        "default_pool_size = 1", "ignore_startup_parameters = extra_float_digits"]))
    with subprocess.Popen(["/usr/sbin/pgbouncer", "--quiet", settings_file], user="postgres") as pooler:
        try:
            database.run_sql("CREATE TABLE product (id int PRIMARY KEY); INSERT INTO product VALUES (2)")
            cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")
            cluster.start_nodes("--postgres-url", f"jdbc:{POOLER_URL}")
            with psycopg.connect(POOLER_URL, prepare_threshold=None) as connection:
                connection.execute("SELECT 1")
                try:
                    gateway = cluster.connect_gateway()
                    result = put_value(gateway, "product:1", "{}") if call == "commit" else gateway.get("product:2")
                except redis.ResponseError:
                    result = None
        finally:
            pooler.kill()

    assert result is not None
