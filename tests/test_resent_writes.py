"""No resend, duplicate, delay or cut of a write reverts a later edit or commits part of a transaction."""

from typing import Any

import pytest
from harness import Cluster, Database
from resends.history import Edit, Read, find_violations
from resends.recorder import Recorder

KILL_COUNTS = [2, pytest.param(30, marks=pytest.mark.slow)]
TOPOLOGY = ("--relays=1", "--caches=1", "--gateways=2")


def record_violations(cluster: Cluster, uses_permits: bool, kill_count: int) -> dict[str, list[str]]:
    recorder = Recorder(cluster, uses_permits)
    recorder.record_run(kill_count)
    violations = find_violations(recorder.edits, recorder.reads)
    print(
        f"edit_count={len(recorder.edits)} read_count={len(recorder.reads)}",
        f"superseded_count={sum(edit.is_superseded for edit in recorder.edits)}",
        f"commit_counts={dict(recorder.commit_counts)} fault_counts={dict(recorder.fault_counts)}",
        f"violation_counts={ {kind: len(evidence) for kind, evidence in violations.items()} }")
    assert all(recorder.fault_counts[fault] for fault in ("delay", "cut_request", "cut_reply", "replay"))
    return violations


@pytest.mark.parametrize("kill_count", KILL_COUNTS)
def test_store_keeps_order_and_atomicity(cluster: Cluster, kill_count: int) -> None:
    cluster.run_command("up", *TOPOLOGY, "--replicas=0")

    assert not record_violations(cluster, True, kill_count)


@pytest.mark.parametrize("kill_count", KILL_COUNTS)
def test_postgres_keeps_order_and_atomicity(database: Database, cluster: Cluster, kill_count: int) -> None:
    database.run_sql("CREATE TABLE item (id text PRIMARY KEY, edit text)")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "item")
    cluster.run_command("up", *TOPOLOGY, "--postgres-url", database.url)

    assert not record_violations(cluster, True, kill_count)


def test_check_finds_violations_of_plain_writes(cluster: Cluster) -> None:
    modes = {"gateway-1": "commit", "gateway-2": "commit"}
    cluster.start_with_settings({"gateway": {"redis_write_modes": modes}}, *TOPOLOGY, "--replicas=0")

    assert record_violations(cluster, False, 2).keys() >= {"reverted_edit", "repeated_commit", "partial_transaction"}


def create_edit(name: str, started_at: float, version: int | None, **fields: Any) -> Edit:
    """Returns an edit that is sent after 1 s and, if it has a version, acknowledged after 2 s."""
    if version:
        fields |= {"versions": {version}, "confirmed_at": started_at + 2}
    return Edit(name, "HTTP", "item:1", fields.pop("is_delete", False), False, started_at, started_at + 1, **fields)


@pytest.mark.parametrize("edits, value, expected_kinds", [
    ([create_edit("a", 0, None), create_edit("b", 5, 1)], "b", []),
    ([create_edit("a", 0, None), create_edit("b", 0.5, 1)], "a", []),
    ([create_edit("a", 0, None), create_edit("b", 5, 1)], "a", ["reverted_edit"]),
    ([create_edit("a", 0, None, is_delete=True), create_edit("b", 5, 1)], None, ["reverted_edit"]),
    ([create_edit("a", 0, 2), create_edit("b", 5, 1), create_edit("c", 9, 3)], "c", ["reverted_edit"]),
    ([create_edit("a", 0, None, own_rows=[True, False])], "a", ["partial_transaction"]),
    ([create_edit("a", 0, None, own_rows=[False, False])], "a", ["value_without_commit"]),
    ([create_edit("a", 0, 1), create_edit("b", 5, None, is_superseded=True)], "a", ["superseded_without_later_edit"]),
])
def test_check_classifies_history(edits: list[Edit], value: str | None, expected_kinds: list[str]) -> None:
    assert list(find_violations(edits, [Read("item:1", 20, value)])) == expected_kinds
