"""Upgrades of stores that 26d684c wrote and stopped, after a restart had shifted each member.

Each archive has the members' files, and in rows.json the value and version that the last leader
served for each key, after it had acknowledged `DB.PUT KEY acknowledged IFVERSION 0` for most keys.
"""

import json
import shutil
import tarfile
from pathlib import Path

import pytest
from harness import Cluster, expect_failure

STORE_DIRECTORY = Path(__file__).parent / "stores"


def read_format_version(snapshot: Path) -> int:
    """Returns the first byte of the second frame. A frame is a length, a block and a checksum."""
    return snapshot.read_bytes()[len(snapshot.name) + 12]


def extract_store(cluster: Cluster, archive_name: str) -> Path:
    """Creates a stopped cluster with the archive's files, and returns the directory of its nodes."""
    cluster.start_nodes("--replicas=0")
    cluster.stop_nodes()
    nodes_directory = cluster.directory / "nodes"
    for raft_directory in nodes_directory.glob("*/raft"):
        shutil.rmtree(raft_directory)
    with tarfile.open(STORE_DIRECTORY / archive_name) as archive:
        archive.extractall(nodes_directory)
    return nodes_directory


@pytest.mark.parametrize("archive_name", ["leader-stopped-first.tar.xz", "shift-in-memory.tar.xz"])
def test_upgrade_refuses_store_whose_served_state_is_unknown(cluster: Cluster, archive_name: str) -> None:
    nodes_directory = extract_store(cluster, archive_name)

    result = cluster.run_command("up", check=False)

    assert result.returncode != 0
    assert "`fencecache backup` with the earlier release" in result.stderr
    # A member may save a new snapshot of its own state, which the earlier release must be able to open.
    assert {read_format_version(path) for path in nodes_directory.glob("*/raft/*/sm/snapshot-*")} == {2}
    assert not list(nodes_directory.glob("*/diverged-*"))


@pytest.mark.slow
@expect_failure("the files allow several states, so the upgrade needs a backup, which 31cc311 cannot create")
def test_upgrade_without_backup_serves_rows_of_earlier_release(cluster: Cluster) -> None:
    """31cc311 repeats log entries at a start as 26d684c does, so the same archive shows its refusal."""
    rows = json.loads((extract_store(cluster, "shift-in-memory.tar.xz") / "rows.json").read_text())

    result = cluster.run_command("up", check=False)

    assert "cannot upgrade the store" not in result.stderr
    connection = cluster.connect_gateway()
    for key, (value, version) in rows.items():
        assert connection.execute_command("DB.GET", key)[:2] == [value and value.encode(), version]
