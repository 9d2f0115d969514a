import subprocess
import time

import psycopg
from deployment import Cluster, Database, expect_failure

POOLER_URL = "postgresql://127.0.0.1:6432/postgres?user=postgres"


@expect_failure("the serving origin reserves two server connections", is_race=True)
def test_pool_of_two_connections_serves_application_at_once(database: Database, cluster: Cluster) -> None:
    settings_file = database.directory / "pgbouncer.ini"
    settings_file.write_text("\n".join([
        "[databases]", f"postgres = host=127.0.0.1 port={database.port} user=postgres",
        "[pgbouncer]", "listen_addr = 127.0.0.1", "unix_socket_dir =", "auth_type = any", "pool_mode = transaction",
        "default_pool_size = 2", "ignore_startup_parameters = extra_float_digits"]))
    with subprocess.Popen(["/usr/sbin/pgbouncer", "--quiet", settings_file], user="postgres") as pooler:
        try:
            database.run_sql("CREATE TABLE product (id int PRIMARY KEY)")
            cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")
            cluster.start_nodes("--postgres-url", f"jdbc:{POOLER_URL}")
            with psycopg.connect(POOLER_URL, autocommit=True, prepare_threshold=None) as connection:
                start_s = time.monotonic()
                for _ in range(20):
                    connection.execute("SELECT 1")
                    time.sleep(0.01)
                elapsed_s = time.monotonic() - start_s
        finally:
            pooler.kill()

    assert elapsed_s < 1
