"""Infers from times alone in which history of the database each call succeeded."""

import math
from collections import defaultdict

from .record import Call, HistoryChange, Record, Violation


def find_possible_histories(call: Call, changes: list[HistoryChange]) -> set[int]:
    """A history can answer from its start until the call's staleness bound after its end."""
    bound_s = min((call.get_staleness_bound(answer.key)[1] for answer in call.answers), default=0)
    earliest = max(call.start - bound_s, call.opened_at or -math.inf)
    starts = [-math.inf] + [change.start for change in changes]
    ends = [change.end for change in changes] + [math.inf]
    return {
        index for index, start in enumerate(starts) if start <= call.end and earliest <= ends[index]
    }


def assign_histories(record: Record) -> tuple[dict[Call, set[int]], list[Violation]]:
    """Returns each successful call's possible histories. Sessions must fail once per change."""
    changes = record.history_changes
    histories = {
        call: find_possible_histories(call, changes)
        for call in record.calls
        if call.answers or call.is_acknowledged()
    }
    scopes: dict[str, list[Call]] = defaultdict(list)
    for call in record.calls:
        if call.history_scope:
            scopes[call.history_scope].append(call)
    violations = [
        violation
        for calls in scopes.values()
        for violation in narrow_histories(calls, changes, histories)
    ]
    return histories, remove_connection_reports(violations, record)


def remove_connection_reports(violations: list[Violation], record: Record) -> list[Violation]:
    """A current token can meet a gateway connection that has yet to report a change itself."""
    reports: set[tuple[float | None, HistoryChange]] = set()
    remaining = []
    for violation in violations:
        call = violation.call
        started = [change for change in record.history_changes if change.start <= call.end]
        if call.error and call.history_scope == call.actor and started:
            report = (call.opened_at, started[-1])
            if report not in reports and connection_predates(call, started[-1], record):
                reports.add(report)
                continue
        remaining.append(violation)
    return remaining


def connection_predates(call: Call, change: HistoryChange, record: Record) -> bool:
    """Returns whether the call's connection, or another token it carried, precedes `change`."""
    if call.opened_at is None:
        return False
    actors = {
        other.actor
        for other in record.calls
        if other.opened_at == call.opened_at and other.start < call.start
    } - {call.actor}
    return call.opened_at < change.end or any(
        other.actor in actors and other.start < change.end for other in record.calls
    )


def narrow_histories(
    calls: list[Call], changes: list[HistoryChange], histories: dict[Call, set[int]]
) -> list[Violation]:
    """The calls between two HISTORYCHANGED errors share one history, later than the previous."""
    violations = []
    # The calls since the last error all refer to this set, so narrowing it applies to each.
    possible = set(range(len(changes) + 1))
    for call in calls:
        if call.error == "HISTORYCHANGED":
            started_count = sum(change.start <= call.end for change in changes)
            if min(possible) >= started_count:
                detail = f"no history follows history={min(possible)}"
                violations.append(Violation("history_change_reported_once", call, detail))
            else:
                possible = set(range(min(possible) + 1, len(changes) + 1))
        elif call in histories:
            if possible & histories[call]:
                possible &= histories[call]
            else:
                detail = f"moved from history={possible} to history={histories[call]} with no error"
                violations.append(Violation("history_change_reported", call, detail))
                possible = histories[call]
            histories[call] = possible
    return violations
