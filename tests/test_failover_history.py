"""The checker of the Patroni tests finds a planted violation of each promise."""

import pytest
from failover.history import Call, Operation, list_violations

COMMIT = Call(Operation.COMMIT, 1, 7, 10, 11, "")
SQL_WRITE = COMMIT._replace(operation=Operation.CACHED_SQL)


def create_read(sequence: int, start_s: float) -> Call:
    return Call(Operation.READ, 1, sequence, start_s, start_s + 0.1, "")


def test_accepts_old_value_of_another_writer_within_bound() -> None:
    assert list_violations([SQL_WRITE, create_read(0, 15.9), create_read(7, 16.1)], {1: 7}) == []


@pytest.mark.parametrize(("calls", "final_sequence", "expected_violation"), [
    ([SQL_WRITE], 0, "lost write"),
    ([SQL_WRITE, create_read(7, 9)], 7, "value never written"),
    ([SQL_WRITE, create_read(0, 16.1)], 7, "stale read"),
    ([COMMIT, create_read(0, 11.1)], 7, "missed own write"),
    ([SQL_WRITE, create_read(7, 12), create_read(0, 13)], 7, "backward read")])
def test_finds_violation(calls: list[Call], final_sequence: int, expected_violation: str) -> None:
    violations = list_violations(calls, {1: final_sequence})

    assert [violation.split(":")[0] for violation in violations] == [expected_violation]
