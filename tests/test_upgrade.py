"""Upgrades of stores that 26d684c wrote and stopped, after a restart had shifted each member.

Each archive has the members' files, and in rows.json the value and version that the last leader
served for each key, after it had acknowledged `DB.PUT KEY acknowledged IFVERSION 0` for most keys.
"""

import json
import shutil
import tarfile
import time
from pathlib import Path

import redis
from harness import Cluster, expect_failure

STORE_DIRECTORY = Path(__file__).parent / "stores"


def read_rows(cluster: Cluster, keys: list[str]) -> dict[str, list[object]]:
    deadline = time.monotonic() + 60
    while True:
        try:
            connection = cluster.connect_gateway()
            replies = {key: connection.execute_command("DB.GET", key, "PRIMARY") for key in keys}
            return {key: [reply[0] and reply[0].decode(), reply[1]] for key, reply in replies.items()}
        except redis.ResponseError:
            # A refill changes the history, which fails a session once.
            if time.monotonic() > deadline:
                raise


def assert_upgrade_keeps_rows(cluster: Cluster, archive_name: str) -> None:
    cluster.start_nodes("--replicas=0")
    cluster.stop_nodes()
    nodes_directory = cluster.directory / "nodes"
    for raft_directory in nodes_directory.glob("*/raft"):
        shutil.rmtree(raft_directory)
    with tarfile.open(STORE_DIRECTORY / archive_name) as archive:
        archive.extractall(nodes_directory)
    expected_rows = json.loads((nodes_directory / "rows.json").read_text())

    cluster.run_command("up")

    assert read_rows(cluster, list(expected_rows)) == expected_rows


@expect_failure("the handover has overwritten each vote for the leader of the last writes", is_race=True)
def test_upgrade_keeps_rows_of_leader_that_stopped_first(cluster: Cluster) -> None:
    assert_upgrade_keeps_rows(cluster, "leader-stopped-first.tar.xz")


@expect_failure("no file records the shift that the leader had in memory")
def test_upgrade_keeps_rows_that_stopped_leader_had_in_memory(cluster: Cluster) -> None:
    assert_upgrade_keeps_rows(cluster, "shift-in-memory.tar.xz")
