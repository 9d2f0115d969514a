import contextlib
from pathlib import Path

import redis
from harness import Cluster, Database, expect_failure
from harness.gateway import put_value


@expect_failure("no origin knows that the dump's exclusion has ended", is_race=True)
def test_commit_waits_for_candidate_that_dump_excludes(directory: Path, database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY)")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")
    standby = Database(directory / "standby")
    database.run_program(
        "pg_basebackup", "--checkpoint=fast", "--no-sync", "--write-recovery-conf", "--pgdata", standby.directory)
    try:
        standby.start_server()
        cluster.start_nodes("--postgres-url", database.url, "--postgres-replica-url", standby.url)
        cluster.stop_nodes()
        cluster.run_command("postgres", "exclude", "replica-1")
        database.run_program("pg_dump", "--format=custom", "--file=all.dump")
        cluster.run_command("postgres", "include", "replica-1")
    finally:
        standby.run_program("pg_ctl", "stop", "--mode=immediate", check=False)
    database.run_program("pg_restore", "--clean", "--single-transaction", "--dbname=postgres", "all.dump")
    for role in ["primary_group", "relay", "cache", "gateway"]:
        for node in cluster.list_nodes(role):
            cluster.run_command("start", node["id"])

    version = None
    for _ in range(3):
        with contextlib.suppress(redis.RedisError):
            version = put_value(cluster.connect_gateway(), "product:1", "{}")

    assert version is None
