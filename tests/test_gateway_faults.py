import contextlib
import os
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import redis
from harness import FENCECACHE, Cluster, Database, expect_failure


def connect_as_library(cluster: Cluster, library_name: str) -> redis.Redis:
    connection = cluster.connect_gateway()
    connection.execute_command("CLIENT", "SETINFO", "LIB-NAME", library_name)
    return connection


def wait_until_listening(port: int) -> None:
    for _ in range(1200):
        with contextlib.suppress(ConnectionError), socket.create_connection(("127.0.0.1", port)):
            return
        time.sleep(0.1)
    raise TimeoutError(f"port={port} is closed")


@expect_failure("a reordered block has the same bytes as a block and a separate write")
def test_reordered_block_is_one_transaction(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    connection = connect_as_library(cluster, "Lettuce")

    for command in ("MULTI", "DB.PUT account:a 70", "EXEC", "DB.PUT account:b 130"):
        with contextlib.suppress(redis.ResponseError):
            connection.execute_command(*command.split())

    versions = {connection.execute_command("DB.GET", key, "PRIMARY")[1] for key in ("account:a", "account:b")}
    assert len(versions) == 1


@expect_failure("a reordered pipeline has the same bytes as one that was sent in that order")
def test_reordered_pipeline_keeps_later_write(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    connection = connect_as_library(cluster, "Lettuce")

    # What Lettuce can resend if its earlier connection was reset before either write arrived.
    for title in ("second", "first"):
        for _ in range(20):
            with contextlib.suppress(redis.ResponseError):
                connection.execute_command("DB.PUT", "title:1", title, "ID", title)
                break

    assert connection.execute_command("DB.GET", "title:1", "PRIMARY")[0] != b"first"


@expect_failure("the resend has the same bytes as a competing compare-and-set")
def test_resend_does_not_conflict_with_write_of_open_connection(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    connections = []
    for _ in range(20):
        connections.append(connect_as_library(cluster, "ioredis"))
        try:
            connections[-1].execute_command("DB.PUT", "lock:1", "held", "IFVERSION", 0)
        except redis.ResponseError as error:
            assert not str(error).startswith("CONFLICT")


@expect_failure("a gateway outside the roster cannot tell the others of a new version")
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
                cluster.connect_gateway().get(f"product:{row_id}")
        except redis.ResponseError as error:
            assert "the gateway roster does not confirm" not in str(error)
            raise
        finally:
            database.run_sql("ALTER SYSTEM RESET synchronous_standby_names")
            database.run_sql("SELECT pg_reload_conf()")


@expect_failure("a running gateway keeps its OVERLOADED replies only in memory", is_race=True)
def test_resent_writes_keep_order_after_overload_and_crash(database: Database, cluster: Cluster) -> None:
    def put_balances(*balances: int) -> None:
        connection = connect_as_library(cluster, "ioredis")
        for balance in balances:
            with contextlib.suppress(redis.ResponseError):
                connection.execute_command("DB.PUT", "account:1", f'{{"balance":{balance}}}', "ID", f"edit{balance}")

    database.run_sql("""
        CREATE TABLE account (id int PRIMARY KEY, balance int);
        INSERT INTO account VALUES (1, 0);
        CREATE FUNCTION delay_write() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(2.8); RETURN NULL; END';
        CREATE TRIGGER delay_write AFTER UPDATE ON account FOR EACH ROW WHEN (NEW.balance < 0) EXECUTE FUNCTION delay_write()""")
    database.serve_table("account", cluster)
    put_balances(0)
    with ThreadPoolExecutor() as executor:
        # A commit that waits behind this one for 2 s gets OVERLOADED.
        executor.submit(put_balances, -1)
        time.sleep(0.2)
        put_balances(1, 2)
    os.kill(cluster.list_nodes("gateway")[0]["pid"], signal.SIGKILL)
    cluster.run_command("restart", "gateway-1")

    put_balances(1, 2)

    assert database.run_sql("SELECT balance FROM account") != [(1,)]
