import shutil
import time
from pathlib import Path

import redis
from deployment import FENCECACHE, Cluster, expect_failure

# The members of 26d684c have different rows, and primary-1 has led the last term, 7.
DIVERGED_DIRECTORIES = FENCECACHE.parent / "fencecache-store/src/test/resources/format-version-2-diverged"
TERM_FILE = "raft/00000000-0000-0000-0000-000000000001/current/raft-meta"


def read_upgraded_rows(cluster: Cluster, member_directories: Path) -> list[list[object]]:
    """Starts the cluster on a copy of member_directories, and returns values and versions."""
    cluster.stop_nodes()
    for source in member_directories.iterdir():
        shutil.rmtree(cluster.directory / "nodes" / source.name / "raft")
        shutil.copytree(source / "raft", cluster.directory / "nodes" / source.name / "raft")
    cluster.run_command("up")
    deadline = time.monotonic() + 60
    while True:
        try:
            connection = cluster.connect_gateway()
            return [connection.execute_command("DB.GET", f"claim:{index}", "PRIMARY")[:2] for index in range(93)]
        except redis.ResponseError:
            # A refill changes the history, which fails a session once.
            if time.monotonic() > deadline:
                raise


@expect_failure("the files do not distinguish the last leader from a later candidate", is_race=True)
def test_diverged_store_keeps_leaders_rows_if_leader_stops_first(cluster: Cluster, directory: Path) -> None:
    cluster.start_nodes("--replicas=0")
    expected_rows = read_upgraded_rows(cluster, DIVERGED_DIRECTORIES)
    member_directories = Path(shutil.copytree(DIVERGED_DIRECTORIES, directory / "members"))

    # A leader that stops first makes a follower campaign.
    (member_directories / "primary-3" / TERM_FILE).write_text("term=8\nvotedFor=primary-3\n")

    assert read_upgraded_rows(cluster, member_directories) == expected_rows
