"""Upgrades of stores that 26d684c wrote and stopped, after a restart had shifted each member.

Each archive has the members' files, and in rows.json the value and version that the last leader
served for each key, after it had acknowledged `DB.PUT KEY acknowledged IFVERSION 0` for most keys.
"""

import shutil
import tarfile
from pathlib import Path

import pytest
from harness import Cluster

STORE_DIRECTORY = Path(__file__).parent / "stores"


def read_snapshots(nodes_directory: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for path in nodes_directory.glob("*/raft/*/sm/snapshot-*")}


@pytest.mark.parametrize("archive_name", ["leader-stopped-first.tar.xz", "shift-in-memory.tar.xz"])
def test_upgrade_refuses_store_whose_served_state_is_unknown(cluster: Cluster, archive_name: str) -> None:
    cluster.start_nodes("--replicas=0")
    cluster.stop_nodes()
    nodes_directory = cluster.directory / "nodes"
    for raft_directory in nodes_directory.glob("*/raft"):
        shutil.rmtree(raft_directory)
    with tarfile.open(STORE_DIRECTORY / archive_name) as archive:
        archive.extractall(nodes_directory)
    snapshots = read_snapshots(nodes_directory)

    result = cluster.run_command("up", check=False)

    assert result.returncode != 0
    assert "`fencecache backup` with the earlier release" in result.stderr
    assert snapshots and read_snapshots(nodes_directory) == snapshots
