import json
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
import redis
from harness import Cluster, Database, expect_failure
from harness.gateway import draw_permit, put_value

TABLE_SQL = "CREATE TABLE product (id int PRIMARY KEY, title text)"


@pytest.fixture(name="standby")
def create_standby(directory: Path) -> Iterator[Database]:
    standby = Database(directory / "standby")
    yield standby
    standby.run_program("pg_ctl", "stop", "--mode=immediate", check=False)


@expect_failure("the primary's origin takes its older file for a change to unpromotable")
def test_commit_survives_promotion_with_different_files(
    database: Database, standby: Database, cluster: Cluster
) -> None:
    database.run_sql(TABLE_SQL)
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")
    database.run_program(
        "pg_basebackup", "--checkpoint=fast", "--no-sync", "--write-recovery-conf", "--pgdata", standby.directory)
    standby.start_server()
    cluster.start_nodes("--postgres-url", database.url, "--postgres-replica-url", standby.url)
    if commit_title(cluster, "Lamp") is None:
        raise RuntimeError("the first commit failed")
    standby.stop_server()
    config_file = cluster.directory / "fencecache.json"
    config = json.loads(config_file.read_text())
    config["postgres"]["unpromotable_replicas"] = ["replica-1"]
    config_file.write_text(json.dumps(config))
    cluster.run_command("stop", "primary-1")
    cluster.run_command("start", "primary-1")
    version = commit_title(cluster, "Desk")
    for node_id in ("primary-2", "primary-1"):
        cluster.run_command("stop", node_id)
    (standby.directory / "postgresql.auto.conf").write_text("")  # Ends the replication.
    standby.start_server()
    standby.run_program("pg_ctl", "promote")
    standby.run_sql("INSERT INTO product VALUES (2, 'Chair')")  # Waits for the origin's confirmation.

    assert version is None or standby.run_sql("SELECT title FROM product WHERE id = 1") == [("Desk",)]


def test_permit_commits_once_across_reinstallation(database: Database, cluster: Cluster) -> None:
    database.run_sql(TABLE_SQL)
    database.serve_table("product", cluster)
    permit = draw_permit(cluster.connect_gateway())
    assert commit_title(cluster, "Lamp", permit)
    database.run_sql("UPDATE product SET title = 'Desk'")
    for command in ("uninstall", "install"):
        cluster.run_command("postgres", command, "--url", database.url, "--table", "product")

    commit_title(cluster, "Lamp", permit)

    assert database.run_sql("SELECT title FROM product") == [("Desk",)]


def commit_title(cluster: Cluster, title: str, permit: bytes | None = None) -> int | None:
    """Repeats a commit. Returns its version, or None after EXPIRED or 60 s of other errors."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        try:
            return put_value(cluster.connect_gateway(), "product:1", json.dumps({"title": title}), permit)
        except redis.ResponseError as error:
            if str(error).startswith("EXPIRED"):
                break
            time.sleep(0.2)
    return None
