"""Commits, reads and administration while standbys confirm no commits, or cancel statements."""

import itertools
import os
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest
import redis
from harness import Cluster, Database, wait_until
from harness.gateway import put_value
from test_promotion import install_table, retry_command, retry_put, start_copy, wait_for_warning

ROW_COUNT = 20_000
BRAND_SQL = "CREATE TABLE brand (id int PRIMARY KEY, name text)"

StandbyStarter = Callable[[Database], Database]


@pytest.fixture(name="start_standby")
def create_standby_starter(directory: Path) -> Iterator[StandbyStarter]:
    standbys: list[Database] = []

    def start_standby(upstream: Database) -> Database:
        standby = Database(directory / f"standby-{len(standbys)}")
        standbys.append(standby)
        start_copy(upstream, standby, "--write-recovery-conf")
        wait_until(
            lambda: standby.run_sql("SELECT 1 FROM pg_stat_wal_receiver WHERE status = 'streaming'"), "streaming")
        return standby

    yield start_standby
    for standby in standbys:
        standby.run_program("pg_ctl", "stop", "--mode=immediate", check=False)


@pytest.mark.slow
def test_no_read_fails_while_replay_cancels_statements(
        database: Database, cluster: Cluster, start_standby: StandbyStarter) -> None:
    install_table(database, cluster)
    database.run_sql(f"INSERT INTO product SELECT id, 'Desk' FROM generate_series(2, {ROW_COUNT}) id;"
                     " CREATE TABLE counter AS SELECT 0 AS value")
    standby = start_standby(database)
    standby.run_sql("ALTER SYSTEM SET max_standby_streaming_delay = 0")
    standby.run_sql("SELECT pg_reload_conf()")
    cluster.start_nodes("--postgres-url", database.url, "--unpromotable-replica-url", standby.url)
    retry_command(cluster, "GET", "product:1")
    unread_ids = itertools.count(2)
    finished = threading.Event()

    def remove_row_versions() -> None:
        with database.open_session() as session:
            session.execute("SET synchronous_commit = local")
            while not finished.is_set():
                session.execute("UPDATE counter SET value = value + 1")
                session.execute("VACUUM (TRUNCATE false) counter")

    def has_many_conflicts() -> bool:
        row_ids = list(itertools.islice(unread_ids, 100))
        values = gateway.mget([f"product:{row_id}" for row_id in row_ids])
        assert values == [b'{"id":%d,"title":"Desk"}' % row_id if row_id <= ROW_COUNT else None for row_id in row_ids]
        return (standby.directory / "server.log").read_text().count("conflict with recovery") >= 5

    with ThreadPoolExecutor() as executor, cluster.connect_gateway() as gateway:
        writer = executor.submit(remove_row_versions)
        try:
            deadline = time.monotonic() + 180
            while not has_many_conflicts():
                assert time.monotonic() < deadline, "the replay canceled too few statements"
                time.sleep(0.05)
        finally:
            finished.set()
        writer.result()


def test_commit_is_refused_while_unpromotable_standby_streams_from_unlisted_one(
        database: Database, cluster: Cluster, start_standby: StandbyStarter) -> None:
    install_table(database, cluster)
    reader = start_standby(start_standby(database))
    cluster.start_nodes("--postgres-url", database.url, "--unpromotable-replica-url", reader.url)
    retry_command(cluster, "GET", "product:1")

    assert "an unlisted standby streams" in wait_for_refusal(cluster)


def test_commit_is_refused_while_unlisted_standby_replaces_silent_unpromotable_one(
        database: Database, cluster: Cluster, start_standby: StandbyStarter) -> None:
    install_table(database, cluster)
    reader = start_standby(database)
    cluster.start_nodes("--postgres-url", database.url, "--unpromotable-replica-url", reader.url)
    retry_put(cluster, "product:2", "{}")
    process_ids = [int((reader.directory / "postmaster.pid").read_text().split()[0])]
    process_ids += [pid for pid, in reader.run_sql("SELECT pid FROM pg_stat_activity WHERE pid <> pg_backend_pid()")]
    try:
        send_signal(process_ids, signal.SIGSTOP)
        database.run_sql("SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_replication")
        start_standby(database)
        wait_for_warning(cluster, "the PostgreSQL server is down")
        wait_for_warning(cluster, "commits are refused")

        assert "an unlisted standby streams" in wait_for_refusal(cluster)
    finally:
        send_signal(process_ids, signal.SIGCONT)


def test_commit_is_refused_while_polls_fail_and_unlisted_standby_streams(
        database: Database, cluster: Cluster, start_standby: StandbyStarter) -> None:
    install_table(database, cluster)
    cluster.start_nodes("--postgres-url", database.url)
    retry_put(cluster, "product:2", "{}")
    with database.open_session() as session, session.transaction():
        # Polls read this view, and rounds do not.
        session.execute("ALTER VIEW pg_stat_wal_receiver SET (security_barrier = false)")
        standby = Database(database.directory.with_name("unlisted"))
        try:
            start_copy(database, standby, "--write-recovery-conf")
            wait_until(lambda: database.run_sql("SELECT 1 FROM pg_stat_replication WHERE replay_lsn > '0/0'"), "WAL")

            with suppress(redis.ResponseError):
                put_value(cluster.connect_gateway(), "product:1", "{}")
                raise AssertionError("the commit was acknowledged")
        finally:
            standby.run_program("pg_ctl", "stop", "--mode=immediate", check=False)


def test_logical_subscriber_confirms_no_commit(
        database: Database, cluster: Cluster, start_standby: StandbyStarter) -> None:
    database.run_sql("ALTER SYSTEM SET wal_level = logical")
    database.run_program("pg_ctl", "restart", "--log=server.log")
    install_table(database, cluster)
    standby = start_standby(database)
    database.run_sql("CREATE DATABASE search")
    database.run_sql("CREATE PUBLICATION search")
    database.run_sql("SELECT pg_create_logical_replication_slot('search', 'pgoutput')")
    database.run_program(
        "psql", "--dbname=search", "--command",
        f"CREATE SUBSCRIPTION search CONNECTION 'host=127.0.0.1 port={database.port} dbname=postgres'"
        " PUBLICATION search WITH (create_slot = false)")
    require_synchronous_standby(database)
    cluster.start_nodes("--postgres-url", database.url, "--postgres-replica-url", standby.url)
    retry_put(cluster, "product:2", "{}")
    standby.stop_server()

    assert "matches only physical standbys" in wait_for_refusal(cluster)
    standby.start_server()
    retry_put(cluster, "product:2", "{}")


def test_installation_without_synchronous_standby_stops_no_read(
        database: Database, cluster: Cluster, start_standby: StandbyStarter) -> None:
    standby = start_with_synchronous_standby(database, cluster, start_standby)
    database.run_sql(BRAND_SQL + "; INSERT INTO brand VALUES (1, 'Acme')")
    standby.stop_server()

    with ThreadPoolExecutor() as executor:
        installation = executor.submit(
            cluster.run_command, "postgres", "install", "--url", database.url, "--table", "brand")
        try:
            wait_until(lambda: database.run_sql("SELECT 1 FROM pg_trigger WHERE tgrelid = 'brand'::regclass"),
                       "the installation's commit")

            assert b"Acme" in retry_command(cluster, "GET", "brand:1")
            assert not installation.done()
        finally:
            set_standby_names(database, "")
        installation.result()


def test_truncation_beside_waiting_commit_stops_no_read(
        database: Database, cluster: Cluster, start_standby: StandbyStarter) -> None:
    database.run_sql(BRAND_SQL + "; INSERT INTO brand VALUES (1, 'Acme')")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "brand")
    start_with_synchronous_standby(database, cluster, start_standby)
    assert b"Acme" in retry_command(cluster, "GET", "brand:1")
    # The commit itself disconnects the standby, because the origin refuses new ones once replication stalls.
    (database.directory / "pg_hba.conf").write_text("host all all 127.0.0.1/32 trust\n")
    database.run_sql("SELECT pg_reload_conf()")
    database.run_sql("""
        CREATE FUNCTION disconnect_standby() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM pg_terminate_backend(pid, 60000) FROM pg_stat_replication; RETURN NULL; END';
        CREATE TRIGGER disconnect_standby AFTER UPDATE ON product EXECUTE FUNCTION disconnect_standby()""")

    with ThreadPoolExecutor() as executor:
        executor.submit(retry_put, cluster, "product:1", '{"title": "Desk"}')
        try:
            wait_until(lambda: database.run_sql(
                "SELECT 1 FROM pg_stat_activity JOIN pg_locks USING (pid)"
                " WHERE wait_event = 'SyncRep' AND relation = 'product'::regclass"), "the commit's wait")
            database.run_sql("SET synchronous_commit = local; TRUNCATE brand")

            assert can_probe(cluster)
            assert retry_command(cluster, "GET", "brand:1") is None
        finally:
            set_standby_names(database, "")


def start_with_synchronous_standby(database: Database, cluster: Cluster, start_standby: StandbyStarter) -> Database:
    install_table(database, cluster)
    standby = start_standby(database)
    require_synchronous_standby(database)
    cluster.start_nodes("--postgres-url", database.url)
    retry_put(cluster, "product:2", "{}")
    return standby


def require_synchronous_standby(database: Database) -> None:
    set_standby_names(database, "*")
    wait_until(lambda: database.run_sql("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"), "a standby")


def set_standby_names(database: Database, names: str) -> None:
    database.run_sql(f"ALTER SYSTEM SET synchronous_standby_names = '{names}'")
    database.run_sql("SELECT pg_reload_conf()")


def send_signal(process_ids: list[int], signal_number: int) -> None:
    for process_id in process_ids:
        with suppress(ProcessLookupError):
            os.kill(process_id, signal_number)


def can_probe(cluster: Cluster) -> bool:
    with suppress(redis.ResponseError):
        cluster.connect_gateway().execute_command("DB.SYNC")
        return True
    return False


def wait_for_refusal(cluster: Cluster) -> str:
    """Repeats a write until three errors name a cause, and returns the last. No attempt may succeed."""
    errors: list[str] = []

    def is_refused() -> bool:
        with pytest.raises(redis.ResponseError) as failure:
            put_value(cluster.connect_gateway(), "product:1", '{"title": "Desk"}')
        errors.append(str(failure.value))
        return sum("commits are refused" in error for error in errors) >= 3

    wait_until(is_refused, "a refusal of commits")
    return errors[-1]
