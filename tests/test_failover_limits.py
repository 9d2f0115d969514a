"""Faults that have no complete fix; see journal/postgres-failover-limits.md."""

from collections.abc import Iterator
from pathlib import Path

import pytest
import redis
from harness import Cluster, Database, expect_failure, wait_until

UPDATE_SQL = "UPDATE product SET title = 'Desk'"
FLAG_SQL = "UPDATE pg_class SET relhastriggers = {} WHERE oid = 'product'::regclass"


@pytest.fixture(name="standby")
def create_standby(directory: Path) -> Iterator[Database]:
    standby = Database(directory / "standby")
    yield standby
    standby.run_program("pg_ctl", "stop", "--mode=immediate", check=False)


@expect_failure("an unlisted standby that is disconnected leaves no trace on the primary")
def test_promotion_of_unlisted_standby_keeps_acknowledged_commit(
        database: Database, standby: Database, cluster: Cluster) -> None:
    install_table(database, cluster)
    database.run_program(
        "pg_basebackup", "--checkpoint=fast", "--no-sync", "--write-recovery-conf", "--pgdata", standby.directory)
    start_cluster(database, cluster)
    cluster.run_command("put", "product:1", '{"title": "Desk"}', "--timeout=60")
    database.stop_server()
    try:
        standby.start_server()
        standby.run_program("pg_ctl", "promote")

        assert standby.run_sql("SELECT title FROM product") == [("Desk",)]
    finally:
        database.start_server()


@expect_failure("a toggled flag leaves the same catalog as a GRANT")
def test_write_without_triggers_is_noticed_in_trusted_catalog(database: Database, cluster: Cluster) -> None:
    install_table(database, cluster)
    database.run_sql("SELECT fencecache.trust_catalog()")
    start_cluster(database, cluster)
    version = read_version(cluster)

    database.run_sql(f"BEGIN; {FLAG_SQL.format('false')}; {UPDATE_SQL}; {FLAG_SQL.format('true')}; COMMIT")

    assert read_version(cluster) > version


@expect_failure("nothing that survives the restore knows the lost versions, so later writes can reach them")
def test_restored_dump_continues_above_lost_versions(database: Database, cluster: Cluster) -> None:
    install_table(database, cluster)
    start_cluster(database, cluster)
    database.run_program("pg_dump", "--format=custom", "--file=all.dump")
    # Each restart raises the versions of later writes by more than the clock has advanced.
    for _ in range(2):
        database.run_program("pg_ctl", "restart", "--log=server.log")
        read_version(cluster)
    database.run_sql(UPDATE_SQL)
    lost_version = read_version(cluster)
    cluster.stop_nodes()

    database.run_program("pg_restore", "--clean", "--single-transaction", "--dbname=postgres", "all.dump")
    cluster.run_command("up")

    assert read_version(cluster) > lost_version


def install_table(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY, title text); INSERT INTO product VALUES (1, 'Lamp')")
    cluster.run_command("postgres", "install", "--url", database.url, "--table=product", "--failover=fenced")


def start_cluster(database: Database, cluster: Cluster) -> None:
    cluster.start_nodes("--postgres-url", database.url)
    read_version(cluster)


def read_version(cluster: Cluster) -> int:
    versions: list[int] = []

    def try_read() -> bool:
        try:
            versions.append(int(cluster.connect_gateway().execute_command("DB.GET", "product:1", "PRIMARY")[1]))
        except redis.RedisError:
            return False
        return True

    wait_until(try_read, "a read of the primary")
    return versions[0]
