"""Runs the checks that also have a script of their own."""

import subprocess

import pytest
from harness import FENCECACHE

SLOW_PARTS = ["store", "postgres", "restores", "interfaces", "browser"]


@pytest.mark.parametrize("part", ["promotion", *(pytest.param(part, marks=pytest.mark.slow) for part in SLOW_PARTS)])
def test_independent_check_finds_no_violation(part: str) -> None:
    assert subprocess.run([FENCECACHE.parent / "scripts/check-independently", "--only", part]).returncode == 0


@pytest.mark.slow
@pytest.mark.parametrize("script", ["check-limits", "check-power-loss"])
def test_script_passes(script: str) -> None:
    assert subprocess.run([FENCECACHE.parent / "scripts" / script]).returncode == 0
