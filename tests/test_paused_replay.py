"""A synchronous standby that flushes the log but does not replay it, as during a long query."""

import contextlib

import pytest
import redis
from harness import Cluster, Database, wait_until
from harness.gateway import put_value
from test_promotion import install_table, retry_command, retry_put
from test_synchronous_standby import StandbyStarter, create_standby_starter, set_standby_names  # noqa: F401


@pytest.fixture(autouse=True)
def pause_replay(database: Database, cluster: Cluster, start_standby: StandbyStarter) -> None:
    install_table(database, cluster)
    standby = start_standby(database)
    set_standby_names(database, "*")
    cluster.start_nodes("--postgres-url", database.url, "--postgres-replica-url", standby.url)
    retry_put(cluster, "product:2", "{}")
    standby.run_sql("SELECT pg_wal_replay_pause()")
    wait_until(lambda: standby.run_sql("SELECT pg_get_wal_replay_pause_state() = 'paused'")[0][0], "the pause")
    retry_put(cluster, "product:2", "{}")


def test_fallback_origin_commits_while_replay_is_paused(cluster: Cluster) -> None:
    cluster.run_command("stop", "primary-1")

    retry_command(cluster, "DB.GET", "product:1", "PRIMARY")
    version = None
    for _ in range(2):
        with contextlib.suppress(redis.ResponseError):
            version = put_value(cluster.connect_gateway(), "product:3", "{}")
    assert version is not None


def test_import_commits_while_replay_is_paused(database: Database, cluster: Cluster) -> None:
    cluster.run_command("import", "-", "--key-prefix=product:", input_text="id,title\n3,Chair\n")

    assert database.run_sql("SELECT title FROM product WHERE id = 3") == [("Chair",)]
