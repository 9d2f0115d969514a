"""The independent check with every interface, in shards that `scripts/test --slow` runs concurrently."""

import subprocess

import pytest
from harness import FENCECACHE

SHARD_COUNTS = {"store": 3, "postgres": 3, "patroni": 2, "restores": 1, "promotion": 1}


@pytest.mark.slow
@pytest.mark.parametrize("part, shard_number", [
    (part, number) for part, count in SHARD_COUNTS.items() for number in range(1, count + 1)])
def test_history_with_applications_has_no_violation(part: str, shard_number: int) -> None:
    command = [str(FENCECACHE.parent / "scripts/check-independently"), "--only", part, "--zones", "--applications",
               "--listings", "--shard", str(shard_number), str(SHARD_COUNTS[part])]

    assert subprocess.run(command).returncode == 0
