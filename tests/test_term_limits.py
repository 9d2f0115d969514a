"""Servers of which neither has inherited or stored the other's term; see journal/postgres-terms.md."""

from collections.abc import Iterator
from contextlib import contextmanager

from harness import Cluster, Database, expect_failure
from test_failover_limits import install_table
from test_promotion import CONFIRM_SQL, retry_command, retry_put
from test_synchronous_standby import StandbyStarter, create_standby_starter  # noqa: F401

ADVANCE_CLOCK_SQL = (
    "UPDATE fencecache.history SET term_base = term_base + 3600e6, term_start_micros = term_start_micros + 3600e6")


@expect_failure("only the clocks order the two terms, and the other server is down")
def test_reverted_server_with_fast_clock_gives_no_stale_read(
        database: Database, cluster: Cluster, start_standby: StandbyStarter) -> None:
    install_table(database, cluster)
    standby = start_standby(database)
    standby.run_program("pg_ctl", "promote")
    standby.run_sql(f"{CONFIRM_SQL}; {ADVANCE_CLOCK_SQL}")
    standby.stop_server()
    database.run_sql(CONFIRM_SQL)
    start_cluster(database, standby, cluster)
    database.stop_server()
    try:
        standby.start_server()

        assert b"Desk" in retry_command(cluster, "GET", "product:1")
    finally:
        database.start_server()


@expect_failure("without a restart, a late first round looks like a new promotion")
def test_reverted_server_that_was_isolated_gives_no_stale_read(
        database: Database, cluster: Cluster, start_standby: StandbyStarter) -> None:
    install_table(database, cluster)
    standby = start_standby(database)
    try:
        with reject_connections(standby):
            standby.run_program("pg_ctl", "promote")
            database.run_sql(CONFIRM_SQL)
            start_cluster(database, standby, cluster)
            database.stop_server()

        assert b"Desk" in retry_command(cluster, "GET", "product:1")
    finally:
        database.start_server()


@expect_failure("after a restart, nothing shows whether the promotion followed the term that the server lacks")
def test_server_that_restarts_before_its_first_round_needs_no_confirmation(
        database: Database, cluster: Cluster, start_standby: StandbyStarter) -> None:
    install_table(database, cluster)
    standby = start_standby(database)
    standby.stop_server()
    database.run_sql(CONFIRM_SQL)
    start_cluster(database, standby, cluster)
    database.stop_server()
    try:
        with reject_connections(standby):
            standby.start_server()
            standby.run_program("pg_ctl", "promote")
            standby.run_program("pg_ctl", "restart", "--log=server.log")

        assert cluster.run_command("put", "product:2", "{}", "--timeout=5", check=False).returncode == 0
    finally:
        database.start_server()


def start_cluster(database: Database, standby: Database, cluster: Cluster) -> None:
    cluster.start_nodes(
        "--postgres-url", database.url, "--postgres-replica-url", standby.url, "--asynchronous-standbys=accept_loss")
    retry_put(cluster, "product:1", '{"title": "Desk"}')


@contextmanager
def reject_connections(server: Database) -> Iterator[None]:
    path = server.directory / "pg_hba.conf"
    rules = path.read_text()
    path.write_text("host all all all reject\n")
    server.run_program("pg_ctl", "reload", check=False)
    yield
    path.write_text(rules)
    server.run_program("pg_ctl", "reload")
