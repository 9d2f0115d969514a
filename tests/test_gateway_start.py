import contextlib
import socket
import subprocess
import time

from harness import FENCECACHE, Cluster, Database


def wait_until_listening(port: int) -> None:
    for _ in range(1200):
        with contextlib.suppress(ConnectionError), socket.create_connection(("127.0.0.1", port)):
            return
        time.sleep(0.1)
    raise TimeoutError(f"port={port} is closed")


def test_restarted_gateway_reads_new_version_while_commits_are_blocked(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY, title text)")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")
    cluster.run_command("up", "--relays=1", "--caches=1", "--gateways=2", "--postgres-url", database.url)
    port = cluster.list_nodes("gateway")[0]["resp_port"]
    cluster.run_command("stop", "gateway-1")
    database.run_sql("ALTER SYSTEM SET synchronous_standby_names = 'absent'")
    database.run_sql("SELECT pg_reload_conf()")

    with subprocess.Popen([FENCECACHE, "start", "gateway-1", "--data-dir", cluster.directory]):
        try:
            wait_until_listening(port)
            for row_id in range(10):
                database.run_sql(f"SET synchronous_commit = local; INSERT INTO product VALUES ({row_id}, 'new')")
                assert cluster.connect_gateway().get(f"product:{row_id}") is not None
        finally:
            database.run_sql("ALTER SYSTEM RESET synchronous_standby_names")
            database.run_sql("SELECT pg_reload_conf()")
