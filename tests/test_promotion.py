import contextlib
import shutil
import time
from collections.abc import Iterator
from collections.abc import Callable
from pathlib import Path
from typing import Any

import psycopg
import pytest
import redis
from harness import Cluster, Database, expect_failure
from harness.gateway import put_value
from harness.endpoint import Endpoint

TABLE_SQL = "CREATE TABLE product (id int PRIMARY KEY, title text); INSERT INTO product VALUES (1, 'Lamp')"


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


@expect_failure("only the event trigger, which needs a superuser, can refuse DDL and guard new partitions")
@pytest.mark.parametrize("statement", ["ALTER TABLE product ALTER title TYPE text USING 'Desk'", "TRUNCATE product_1"])
def test_unconfirmed_server_refuses_ddl_without_event_trigger(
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


@expect_failure("the audit trigger fails under fencecache's search_path, so the partition gets no trigger")
def test_unconfirmed_server_refuses_truncate_with_audit_trigger(
    database: Database, copy: Database, cluster: Cluster
) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY) PARTITION BY LIST (id);"
                     " CREATE TABLE ddl_log (tag text);"
                     " CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql"
                     " AS 'BEGIN INSERT INTO ddl_log VALUES (TG_TAG); END';"
                     " CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")
    database.run_sql("CREATE TABLE product_1 PARTITION OF product FOR VALUES IN (1); INSERT INTO product VALUES (1)")
    start_copy(database, copy, "--write-recovery-conf")
    copy.run_program("pg_ctl", "promote")

    assert is_refused(copy, "TRUNCATE product_1")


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


@expect_failure("no running server or origin has seen the exclusion")
def test_excluded_standby_is_not_confirmed(database: Database, copy: Database, cluster: Cluster) -> None:
    start_with_candidate(database, copy, cluster)
    cluster.stop_nodes()
    copy.stop_server()
    cluster.run_command("postgres", "exclude", "replica-1")
    database.stop_server()
    try:
        copy.start_server()
        cluster.run_command("start", "replica-1")
        copy.run_program("pg_ctl", "promote")

        assert is_refused(copy, "UPDATE product SET title = 'Desk'")
    finally:
        database.start_server()


@expect_failure("the origin at the old primary has never seen its successor")
def test_endpoint_that_moves_for_one_origin_gives_no_stale_read(
        database: Database, copy: Database, endpoint: Endpoint, cluster: Cluster) -> None:
    install_table(database, cluster)
    cluster.start_nodes("--postgres-url", endpoint.url, "--postgres-writer-endpoint")
    start_copy(database, copy, "--write-recovery-conf")
    cluster.run_command("stop", "primary-1")
    copy.run_program("pg_ctl", "promote")
    endpoint.target = copy
    retry_put(cluster, "product:1", '{"title": "Desk"}')
    cluster.run_command("stop", "primary-2")

    endpoint.target = database
    cluster.run_command("start", "primary-1")
    time.sleep(5)

    assert b"Desk" in retry_command(cluster, "GET", "product:1")


@expect_failure("the standby never connected, and the origin that acknowledged the commit is down")
def test_endpoint_target_that_lacks_commit_is_not_confirmed(
        database: Database, copy: Database, endpoint: Endpoint, cluster: Cluster) -> None:
    install_table(database, cluster)
    cluster.start_nodes("--postgres-url", endpoint.url, "--postgres-writer-endpoint")
    cluster.run_command("stop", "primary-2")
    copy_files(database, copy, "--write-recovery-conf")
    retry_put(cluster, "product:1", '{"title": "Desk"}')
    cluster.stop_nodes()
    database.stop_server()
    try:
        copy.start_server()
        copy.run_program("pg_ctl", "promote")
        endpoint.target = copy
        cluster.run_command("start", "primary-2")

        assert is_refused(copy, "UPDATE product SET title = 'Chair' WHERE title = 'Lamp'")
    finally:
        database.start_server()


@expect_failure("the candidate's origin was down during the commit, and the origin that acknowledged it is down")
def test_rebuilt_candidate_that_lacks_commit_is_not_confirmed(
        directory: Path, database: Database, copy: Database, cluster: Cluster) -> None:
    start_with_candidate(database, copy, cluster)
    cluster.run_command("stop", "replica-1")
    backup = Database(directory / "backup")
    copy_files(database, backup, "--write-recovery-conf")
    retry_put(cluster, "product:1", '{"title": "Desk"}')
    cluster.stop_nodes()
    copy.stop_server()
    shutil.rmtree(copy.directory)
    backup.directory.rename(copy.directory)
    database.stop_server()
    try:
        copy.start_server()
        cluster.run_command("start", "replica-1")
        copy.run_program("pg_ctl", "promote")

        assert is_refused(copy, "UPDATE product SET title = 'Chair' WHERE title = 'Lamp'")
    finally:
        database.start_server()


@expect_failure(
    "the promoted server's origin cannot see the revert, or the servers' clocks put it before the confirmation")
@pytest.mark.parametrize("is_clock_ahead", [False, True])
def test_reverted_server_gives_no_stale_read(
        database: Database, copy: Database, cluster: Cluster, is_clock_ahead: bool) -> None:
    start_with_candidate(database, copy, cluster)
    cluster.stop_nodes()
    database.stop_server()
    copy.run_program("pg_ctl", "promote")
    copy.run_sql("SELECT fencecache.confirm_primary()")
    if is_clock_ahead:
        copy.run_sql("UPDATE fencecache.history SET confirmation_micros = confirmation_micros + 3600000000")
    copy.stop_server()
    database.start_server()
    cluster.run_command("postgres", "exclude", "replica-1")
    for role in ["primary_group", "relay", "cache", "gateway"]:
        for node in cluster.list_nodes(role):
            cluster.run_command("start", node["id"])
    retry_put(cluster, "product:1", '{"title": "Desk"}')
    if not is_clock_ahead:
        database.stop_server()
    try:
        copy.start_server()
        cluster.run_command("start", "replica-1")
        time.sleep(5)

        with contextlib.suppress(redis.RedisError):
            assert b"Desk" in retry_command(cluster, "GET", "product:1")
    finally:
        if not is_clock_ahead:
            database.start_server()


def start_with_candidate(database: Database, copy: Database, cluster: Cluster) -> None:
    install_table(database, cluster)
    start_copy(database, copy, "--write-recovery-conf")
    cluster.start_nodes("--postgres-url", database.url, "--postgres-replica-url", copy.url)
    retry_put(cluster, "product:2", "{}")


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
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")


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
