"""Infers from times alone in which history of the database each call succeeded."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from .record import Call, HistoryChange, Record, Violation


@dataclass
class Assignment:
    """The possible histories of each successful call."""

    histories: dict[Call, set[int]]
    # By history, the earlier calls of the sessions that entered it with no HISTORYCHANGED. All that
    # they wrote and read must be part of that history too.
    continued_calls: dict[int, list[Call]] = field(default_factory=lambda: defaultdict(list))


def find_possible_histories(call: Call, changes: list[HistoryChange]) -> set[int]:
    """A history can answer from its start until the call's staleness bound after its end."""
    bound_s = min((call.get_staleness_bound(answer.key)[1] for answer in call.answers), default=0)
    earliest = max(call.start - bound_s, call.opened_at or -math.inf)
    starts = [-math.inf] + [change.start for change in changes]
    ends = [change.end for change in changes] + [math.inf]
    return {
        index for index, start in enumerate(starts) if start <= call.end and earliest <= ends[index]
    }


def assign_histories(record: Record) -> tuple[Assignment, list[Violation]]:
    """A session fails at most once per change, and not after it has entered the new history."""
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
    assignment = Assignment(histories)
    violations = [
        violation
        for calls in scopes.values()
        for violation in narrow_histories(calls, changes, assignment)
    ]
    return assignment, remove_connection_reports(violations, record)


def remove_connection_reports(violations: list[Violation], record: Record) -> list[Violation]:
    """A current token can meet a gateway connection that has yet to report a change itself."""
    reports: set[tuple[float | None, HistoryChange]] = set()
    remaining = []
    for violation in violations:
        call = violation.call
        started = [
            change
            for change in record.history_changes
            if change.retained_before < change.start <= call.end
        ]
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
    calls: list[Call], changes: list[HistoryChange], assignment: Assignment
) -> list[Violation]:
    """A session's history never falls, and each HISTORYCHANGED error raises it."""
    histories = assignment.histories
    violations = []
    min_index = 0
    calls_since_error: list[Call] = []
    for call in calls:
        if call.error == "HISTORYCHANGED":
            # A crash retains every commit, and must fail no session.
            lossy_indexes = [
                index
                for index, change in enumerate(changes)
                if index >= min_index and change.retained_before < change.start <= call.end
            ]
            # The error can be the connection's own, and the session then continues as another actor.
            if call.has_unknown_connection() and any(c.retained_before < c.start <= call.end for c in changes):
                continue
            if not lossy_indexes:
                detail = f"no commit has been lost since history={min_index}"
                violations.append(Violation("history_change_reported_once", call, detail))
                continue
            # A chain of tokens can get the error of the gateway connection that carries it.
            if call.history_scope != call.actor or call.opened_at is None:
                limit_histories(calls_since_error, lossy_indexes[-1], histories)
            min_index = lossy_indexes[0] + 1
            calls_since_error = []
        elif call in histories:
            possible = {index for index in histories[call] if index >= min_index}
            if not possible:
                detail = f"returned from history={min_index} to history={histories[call]}"
                violations.append(Violation("history_change_reported", call, detail))
                continue
            histories[call] = possible
            limit_histories(calls_since_error, max(possible), histories)
            for index in range(min_index + 1, min(possible) + 1):
                assignment.continued_calls[index].extend(calls_since_error)
            min_index = min(possible)
            calls_since_error.append(call)
    return violations


def limit_histories(calls: list[Call], max_index: int, histories: dict[Call, set[int]]) -> None:
    """Removes the histories after `max_index` from the consecutive calls of one session."""
    for call in reversed(calls):
        if max(histories[call]) <= max_index:
            break
        histories[call] = {index for index in histories[call] if index <= max_index}
