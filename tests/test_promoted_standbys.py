"""Promotions that break the assumptions of `--failover=fenced`, and that no origin detects."""

import time

from harness import Cluster, Database, expect_failure
from test_failover_limits import install_table
from test_promotion import retry_command, retry_put
from test_synchronous_standby import StandbyStarter, create_standby_starter, require_synchronous_standby  # noqa: F401


@expect_failure("to the primary, a promoted standby that no origin polls looks like a stopped one")
def test_promotion_of_unlisted_standby_beside_running_primary_gives_no_stale_read(
        database: Database, cluster: Cluster, start_standby: StandbyStarter) -> None:
    install_table(database, cluster)
    standby = start_standby(database)
    cluster.start_nodes("--postgres-url", database.url)
    retry_command(cluster, "GET", "product:1")

    standby.run_program("pg_ctl", "promote")
    standby.run_sql("UPDATE product SET title = 'Desk'")
    time.sleep(5)

    assert "Lamp" not in cluster.run_command("get", "product:1", "--timeout=30", check=False).stdout


@expect_failure("a commit waits only for as many standbys as synchronous_standby_names requires")
def test_promotion_of_listed_standby_that_lags_keeps_acknowledged_commit(
        database: Database, cluster: Cluster, start_standby: StandbyStarter) -> None:
    install_table(database, cluster)
    standbys = [start_standby(database) for _ in range(2)]
    require_synchronous_standby(database)
    cluster.start_nodes("--postgres-url", database.url, *(f"--postgres-replica-url={each.url}" for each in standbys))
    standbys[1].stop_server()
    retry_put(cluster, "product:1", '{"title": "Desk"}')
    database.stop_server()
    try:
        standbys[1].start_server()
        standbys[1].run_program("pg_ctl", "promote")

        assert standbys[1].run_sql("SELECT title FROM product") == [("Desk",)]
    finally:
        database.start_server()
