"""Writes that wait for a synchronous standby whose replay is paused."""

import contextlib
import subprocess
from pathlib import Path

import psycopg
import redis
from harness import FENCECACHE, Cluster, Database, expect_failure, wait_until
from harness.gateway import put_value
from test_promotion import install_table, retry_command, retry_put
from test_synchronous_standby import StandbyStarter, create_standby_starter, require_synchronous_standby  # noqa: F401

IMPORT_PROGRESS_SQL = """
SELECT 1 FROM pg_stat_activity JOIN pg_locks USING (pid) WHERE wait_event = 'SyncRep' AND relation = 'product'::regclass
UNION ALL SELECT 1 FROM product WHERE title = 'Desk'"""


@expect_failure("a standby whose replay has not advanced on its connection looks like a diverged one")
def test_commit_succeeds_if_replay_was_paused_before_first_origin_started(
        database: Database, cluster: Cluster, start_standby: StandbyStarter) -> None:
    install_table(database, cluster)
    standby = start_standby(database)
    require_synchronous_standby(database)
    pause_replay(standby)
    cluster.start_nodes("--postgres-url", database.url)
    retry_command(cluster, "DB.GET", "product:1", "PRIMARY")

    version = None
    with contextlib.suppress(redis.ResponseError):
        version = put_value(cluster.connect_gateway(), "product:2", "{}")
    standby.run_sql("SELECT pg_wal_replay_resume()")
    retry_put(cluster, "product:3", "{}")

    assert version is not None


@expect_failure("with remote_apply, the import waits for the standby inside COMMIT")
def test_interrupted_import_with_remote_apply_releases_row_locks(
        directory: Path, database: Database, cluster: Cluster, start_standby: StandbyStarter) -> None:
    install_table(database, cluster)
    standby = start_standby(database)
    require_synchronous_standby(database)
    cluster.start_nodes("--postgres-url", database.url)
    retry_put(cluster, "product:2", "{}")
    database.run_sql("ALTER ROLE postgres SET synchronous_commit = remote_apply")
    pause_replay(standby)
    input_file = directory / "products.csv"
    input_file.write_text("id,title\n1,Desk\n")

    options = ["--timeout=60", "--key-prefix=product:", f"--data-dir={cluster.directory}"]
    with subprocess.Popen([FENCECACHE, "import", input_file, *options]) as process:
        try:
            wait_until(lambda: database.run_sql(IMPORT_PROGRESS_SQL), "the import's COMMIT")
        finally:
            process.kill()

    is_locked = False
    try:
        database.run_sql("SET synchronous_commit = local; SET lock_timeout = '3s'; DELETE FROM product WHERE id = 1")
    except psycopg.errors.LockNotAvailable:
        is_locked = True
    standby.run_sql("SELECT pg_wal_replay_resume()")
    assert not is_locked


def pause_replay(standby: Database) -> None:
    standby.run_sql("SELECT pg_wal_replay_pause()")
    wait_until(lambda: standby.run_sql("SELECT pg_get_wal_replay_pause_state() = 'paused'")[0][0], "the pause")
