import time
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest
import redis
from deployment import Cluster, Database, expect_failure

TABLE_SQL = "CREATE TABLE product (id int PRIMARY KEY, title text); INSERT INTO product VALUES (1, 'Lamp')"


@pytest.fixture(name="copy")
def create_copy(directory: Path) -> Iterator[Database]:
    copy = Database(directory / "copy")
    yield copy
    copy.run_program("pg_ctl", "stop", "--mode=immediate", check=False)


@expect_failure("a copy that starts without a promotion looks like the restarted primary")
def test_unpromoted_copy_refuses_write(database: Database, copy: Database, cluster: Cluster) -> None:
    install_table(database, cluster)
    start_copy(database, copy)

    assert is_refused(copy, "UPDATE product SET title = 'Desk'")


@expect_failure("COMMIT PREPARED fires no trigger")
def test_unconfirmed_server_refuses_commit_prepared(database: Database, copy: Database, cluster: Cluster) -> None:
    database.run_sql("ALTER SYSTEM SET max_prepared_transactions = 1")
    database.run_program("pg_ctl", "restart", "--log=server.log")
    install_table(database, cluster)
    database.run_sql("BEGIN; UPDATE product SET title = 'Desk'; PREPARE TRANSACTION 'edit'")
    start_copy(database, copy, "--write-recovery-conf")
    copy.run_program("pg_ctl", "promote")

    assert is_refused(copy, "COMMIT PREPARED 'edit'")


@expect_failure("only the event trigger, which needs a superuser, can refuse DDL")
def test_unconfirmed_server_refuses_ddl_without_event_trigger(database: Database, copy: Database, cluster: Cluster) -> None:
    install_table(database, cluster)
    database.run_sql("DROP EVENT TRIGGER fencecache_check_ddl")
    start_copy(database, copy, "--write-recovery-conf")
    copy.run_program("pg_ctl", "promote")

    assert is_refused(copy, "ALTER TABLE product ALTER title TYPE text USING 'Desk'")


@expect_failure("the dump has the event trigger")
def test_ordinary_role_restores_dump_of_superuser_installation(database: Database, cluster: Cluster) -> None:
    install_table(database, cluster)
    database.run_sql("CREATE ROLE shop LOGIN")
    database.run_sql("CREATE DATABASE shop OWNER shop")
    database.run_program("pg_dump", "--format=custom", "--file=all.dump")

    result = database.run_program(
        "pg_restore", "--single-transaction", "--no-owner", "--username=shop", "--dbname=shop", "all.dump", check=False)

    assert "fencecache_check_ddl" not in result.stderr
    result.check_returncode()


@expect_failure("a disconnected standby may have replaced the primary")
def test_reads_continue_while_unlisted_standby_is_stopped(database: Database, copy: Database, cluster: Cluster) -> None:
    database.run_sql(TABLE_SQL)
    database.serve_table("product", cluster)
    start_copy(database, copy, "--write-recovery-conf")
    deadline = time.monotonic() + 120
    while not database.run_sql("TABLE fencecache.unlisted_standby"):
        if time.monotonic() > deadline:
            raise TimeoutError("no origin recorded the standby within timeout=120s")
        time.sleep(0.1)
    copy.stop_server()
    time.sleep(6)

    try:
        reply = cluster.connect_gateway().get("product:1")
    except redis.RedisError as error:
        reply = error

    assert isinstance(reply, bytes)


def install_table(database: Database, cluster: Cluster) -> None:
    database.run_sql(TABLE_SQL)
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")


def start_copy(database: Database, copy: Database, *options: str) -> None:
    database.run_program("pg_basebackup", "--checkpoint=fast", "--no-sync", "--pgdata", copy.directory, *options)
    copy.start_server()


def is_refused(database: Database, statement: str) -> bool:
    try:
        database.run_sql(statement)
    except psycopg.errors.ReadOnlySqlTransaction:
        return True
    return False
