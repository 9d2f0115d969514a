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


def read_format_version(snapshot: Path) -> int:
    """Returns the first byte of the second frame. A frame is a length, a block and a checksum."""
    return snapshot.read_bytes()[len(snapshot.name) + 12]


@pytest.mark.parametrize("archive_name", ["leader-stopped-first.tar.xz", "shift-in-memory.tar.xz"])
def test_upgrade_refuses_store_whose_served_state_is_unknown(cluster: Cluster, archive_name: str) -> None:
    cluster.start_nodes("--replicas=0")
    cluster.stop_nodes()
    nodes_directory = cluster.directory / "nodes"
    for raft_directory in nodes_directory.glob("*/raft"):
        shutil.rmtree(raft_directory)
    with tarfile.open(STORE_DIRECTORY / archive_name) as archive:
        archive.extractall(nodes_directory)

    result = cluster.run_command("up", check=False)

    assert result.returncode != 0
    assert "`fencecache backup` with the earlier release" in result.stderr
    # A member may save a new snapshot of its own state, which the earlier release must be able to open.
    assert {read_format_version(path) for path in nodes_directory.glob("*/raft/*/sm/snapshot-*")} == {2}
    assert not list(nodes_directory.glob("*/diverged-*"))
