import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import psycopg
import pytest
import redis
from harness import Cluster, Database, expect_failure, wait_until
from harness.gateway import put_value
from harness.endpoint import Endpoint

TABLE_SQL = "CREATE TABLE product (id int PRIMARY KEY, title text); INSERT INTO product VALUES (1, 'Lamp')"
CONFIRM_SQL = "SELECT fencecache.confirm_primary()"


@pytest.fixture(name="copy")
def create_copy(directory: Path) -> Iterator[Database]:
    copy = Database(directory / "copy")
    yield copy
    copy.run_program("pg_ctl", "stop", "--mode=immediate", check=False)


@pytest.fixture(name="endpoint")
def start_endpoint(database: Database) -> Iterator[Endpoint]:
    with Endpoint(database) as endpoint:
        yield endpoint
        endpoint.shutdown()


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


@expect_failure("DDL and the TRUNCATE of a partition fire no trigger of the cached table")
@pytest.mark.parametrize("statement", ["ALTER TABLE product ALTER title TYPE text USING 'Desk'", "TRUNCATE product_1"])
def test_unconfirmed_server_refuses_ddl(
        database: Database, copy: Database, cluster: Cluster, statement: str) -> None:
    database.run_sql("CREATE ROLE shop LOGIN; ALTER DATABASE postgres OWNER TO shop; SET ROLE shop;"
                     " CREATE TABLE product (id int PRIMARY KEY, title text) PARTITION BY LIST (id)")
    cluster.run_command(
        "postgres", "install", "--url", database.url.replace("user=postgres", "user=shop"), "--table", "product")
    database.run_sql(
        "CREATE TABLE product_1 PARTITION OF product FOR VALUES IN (1); INSERT INTO product VALUES (1, 'Lamp')")
    start_copy(database, copy, "--write-recovery-conf")
    copy.run_program("pg_ctl", "promote")

    assert is_refused(copy, statement)


def test_ordinary_role_restores_dump_of_superuser_installation(database: Database, cluster: Cluster) -> None:
    install_table(database, cluster)
    database.run_sql("CREATE ROLE shop LOGIN")
    database.run_sql("CREATE DATABASE shop OWNER shop")
    database.run_program("pg_dump", "--format=custom", "--file=all.dump")

    result = database.run_program(
        "pg_restore", "--single-transaction", "--no-owner", "--username=shop", "--dbname=shop", "all.dump", check=False)

    assert result.returncode == 0, result.stderr


@expect_failure("before the first round, the promoted standby looks like the restored dump")
def test_promoted_standby_of_restored_dump_refuses_write(database: Database, copy: Database, cluster: Cluster) -> None:
    install_table(database, cluster)
    database.run_program("pg_dump", "--format=custom", "--file=all.dump")
    database.run_program("pg_restore", "--clean", "--single-transaction", "--dbname=postgres", "all.dump")
    start_copy(database, copy, "--write-recovery-conf")
    copy.run_program("pg_ctl", "promote")

    assert is_refused(copy, "UPDATE product SET title = 'Desk'")


@expect_failure("the copy has no trigger")
def test_promoted_copy_from_before_installation_refuses_write(
    database: Database, copy: Database, cluster: Cluster
) -> None:
    database.run_sql(TABLE_SQL)
    start_copy(database, copy, "--write-recovery-conf")
    copy.run_program("pg_ctl", "promote")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")

    assert is_refused(copy, "UPDATE product SET title = 'Desk'")


@expect_failure("the origin at the old primary has never seen its successor")
def test_endpoint_that_moves_for_one_origin_gives_no_stale_read(
        database: Database, copy: Database, endpoint: Endpoint, cluster: Cluster) -> None:
    install_table(database, cluster)
    cluster.start_nodes("--postgres-url", endpoint.url, "--postgres-writer-endpoint")
    start_copy(database, copy, "--write-recovery-conf")
    cluster.run_command("stop", "primary-1")
    copy.run_program("pg_ctl", "promote")
    copy.run_sql(CONFIRM_SQL)
    endpoint.target = copy
    # A commit through the cluster could still reach the old primary, on a connection from before the move.
    copy.run_sql("UPDATE product SET title = 'Desk'")
    wait_until(lambda: b"Desk" in retry_command(cluster, "GET", "product:1"), "the successor to be served")
    cluster.run_command("stop", "primary-2")

    endpoint.target = database
    cluster.run_command("start", "primary-1")
    time.sleep(5)

    assert b"Desk" in retry_command(cluster, "GET", "product:1")


def test_promoted_standby_that_lacks_commit_refuses_write(database: Database, copy: Database, cluster: Cluster) -> None:
    start_with_standby(database, copy, cluster)
    copy.stop_server()
    retry_put(cluster, "product:1", '{"title": "Desk"}')
    cluster.stop_nodes()
    database.stop_server()
    try:
        copy.start_server()
        cluster.run_command("start", "replica-1")
        copy.run_program("pg_ctl", "promote")

        assert is_refused(copy, "UPDATE product SET title = 'Chair' WHERE title = 'Lamp'")
    finally:
        database.start_server()


@pytest.mark.parametrize("is_primary_running", [
    True, pytest.param(False, marks=expect_failure("the only server that answers looks like the primary"))])
def test_reverted_server_gives_no_stale_read(
        database: Database, copy: Database, cluster: Cluster, is_primary_running: bool) -> None:
    start_with_standby(database, copy, cluster)
    cluster.stop_nodes()
    database.stop_server()
    copy.run_program("pg_ctl", "promote")
    copy.run_sql(CONFIRM_SQL)
    copy.stop_server()
    database.start_server()
    cluster.run_command("up")
    retry_put(cluster, "product:1", '{"title": "Desk"}')
    if not is_primary_running:
        database.stop_server()
    try:
        copy.start_server()
        time.sleep(5)

        if is_primary_running:
            wait_for_warning(cluster, "two PostgreSQL servers accept writes")
            copy.stop_server()
            wait_for_warning(cluster, "another PostgreSQL server has been promoted")
            database.run_sql(CONFIRM_SQL)
        assert b"Desk" in retry_command(cluster, "GET", "product:1")
    finally:
        if not is_primary_running:
            database.start_server()


@expect_failure("no running origin has seen the successor, and the old primary was down while one had")
def test_replaced_server_gives_no_stale_read_after_all_origins_restart(
        database: Database, copy: Database, cluster: Cluster) -> None:
    start_with_standby(database, copy, cluster)
    database.stop_server()
    try:
        copy.run_program("pg_ctl", "promote")
        copy.run_sql(CONFIRM_SQL)
        retry_put(cluster, "product:1", '{"title": "Desk"}')
        cluster.stop_nodes()
        copy.stop_server()
    finally:
        database.start_server()

    if cluster.run_command("up", check=False).returncode == 0:
        assert b"Lamp" not in retry_command(cluster, "GET", "product:1")


@expect_failure("the successor cannot know that it has every write of a round that it lacks")
def test_token_survives_failover_that_loses_only_round(database: Database, copy: Database, cluster: Cluster) -> None:
    start_with_standby(database, copy, cluster)
    with psycopg.connect(database.url.removeprefix("jdbc:")) as round_blocker:
        round_blocker.execute("SELECT fencecache.lock_log()")
        database.run_sql("UPDATE product SET title = 'Desk'")
        wait_until(lambda: ("Desk",) in copy.run_sql("SELECT title FROM product"), "the write's replication")
        copy.stop_server()
    token = retry_command(cluster, "DB.SYNC")
    database.stop_server()
    try:
        copy.start_server()
        copy.run_program("pg_ctl", "promote")
        copy.run_sql(CONFIRM_SQL)
        retry_put(cluster, "product:2", "{}")

        def read_with_token(connection: redis.Redis) -> None:
            try:
                connection.execute_command("DB.GET", "product:1", "TOKEN", token)
            except redis.ResponseError as error:
                assert not str(error).startswith("HISTORYCHANGED")
                raise

        retry_call(cluster, read_with_token)
    finally:
        database.start_server()


def start_with_standby(database: Database, copy: Database, cluster: Cluster) -> None:
    install_table(database, cluster)
    start_copy(database, copy, "--write-recovery-conf")
    cluster.start_nodes(
        "--postgres-url", database.url, "--postgres-replica-url", copy.url, "--asynchronous-standbys=accept_loss")
    retry_put(cluster, "product:2", "{}")


def wait_for_warning(cluster: Cluster, text: str) -> None:
    def has_warning() -> bool:
        result = cluster.run_command("status", "--check", check=False)
        return text in result.stdout + result.stderr

    wait_until(has_warning, f"warning={text}")


def retry_put(cluster: Cluster, key: str, value: str) -> None:
    retry_call(cluster, lambda connection: put_value(connection, key, value))


def retry_command(cluster: Cluster, *arguments: str) -> Any:
    return retry_call(cluster, lambda connection: connection.execute_command(*arguments))


def retry_call(cluster: Cluster, call: Callable[[redis.Redis], Any]) -> Any:
    deadline = time.monotonic() + 120
    while True:
        try:
            return call(cluster.connect_gateway())
        except redis.RedisError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


def install_table(database: Database, cluster: Cluster) -> None:
    database.run_sql(TABLE_SQL)
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product", "--failover=manual")


def copy_files(database: Database, copy: Database, *options: str) -> None:
    database.run_program("pg_basebackup", "--checkpoint=fast", "--no-sync", "--pgdata", copy.directory, *options)


def start_copy(database: Database, copy: Database, *options: str) -> None:
    copy_files(database, copy, *options)
    copy.start_server()


def is_refused(database: Database, statement: str) -> bool:
    try:
        database.run_sql(statement)
    except psycopg.errors.ReadOnlySqlTransaction:
        return True
    return False
