"""Prints what a record covers, and its violations."""

from collections import Counter
from itertools import pairwise

from .checker import Checker
from .record import Interval, Record

MAX_EXAMPLE_COUNT = 3


def measure_longest_commit_gap(record: Record, phase: Interval) -> float:
    """Returns the longest time in `phase` during which the cluster acknowledged no commit."""
    times = sorted(
        call.end
        for call in record.calls
        if call.is_acknowledged() and call.interface != "sql" and phase.start < call.end < phase.end
    )
    return max(end - start for start, end in pairwise([phase.start, *times, phase.end]))


def report_record(record: Record) -> bool:
    """Checks the record, and returns whether it has no violation."""
    checker = Checker(record)
    violations = checker.check_record()
    print(f"{'phase':23}{'answers':>8}{'commits':>8}{'gap_s':>6}{'stale':>7}{'max_s':>6}  errors")
    for phase in record.phases:
        calls = [call for call in record.calls if phase.start <= call.start < phase.end]
        staleness = [checker.staleness_s[call] for call in calls if call in checker.staleness_s]
        errors = Counter(call.error for call in calls if call.error and call.interface != "sql")
        print(
            f"{phase.name:23}{sum(len(call.answers) for call in calls):8}"
            f"{sum(call.is_acknowledged() for call in calls):8}"
            f"{measure_longest_commit_gap(record, phase):6.2f}"
            f"{len(staleness):7}{max(staleness, default=0):6.2f}  {dict(errors)}"
        )
    for interface in sorted({call.interface for call in record.calls}):
        calls = [call for call in record.calls if call.interface == interface]
        print(
            f"interface={interface} call_count={len(calls)}"
            f" answer_count={sum(len(call.answers) for call in calls)}"
            f" derived_count={sum(bool(a.derived_key) for call in calls for a in call.answers)}"
            f" commit_count={sum(call.is_acknowledged() for call in calls)}"
        )
    print("checks:", *(f"{name}={count}" for name, count in sorted(checker.check_counts.items())))
    violation_counts: Counter[str] = Counter()
    for violation in violations:
        kind = f"{violation.promise}/{violation.call.interface}"
        violation_counts[kind] += 1
        if violation_counts[kind] <= MAX_EXAMPLE_COUNT:
            names = [p.name for p in record.phases if p.start <= violation.call.start < p.end]
            print(
                f"VIOLATION of {violation.promise} in {names}: {violation.detail}\n  {violation.call}"
            )
    print(f"violation_count={len(violations)}", *(f"{p}={n}" for p, n in violation_counts.items()))
    return not violations
