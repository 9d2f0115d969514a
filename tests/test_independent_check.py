"""Runs the parts of the independent check."""

import subprocess

import pytest
from harness import FENCECACHE

SLOW_PARTS = ["store", "postgres", "restores", "interfaces", "browser"]


@pytest.mark.parametrize("part", ["promotion", *(pytest.param(part, marks=pytest.mark.slow) for part in SLOW_PARTS)])
def test_finds_no_violation(part: str) -> None:
    assert subprocess.run([FENCECACHE.parent / "scripts/check-independently", "--only", part]).returncode == 0
