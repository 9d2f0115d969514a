"""Checks a record against each promise.

One write precedes another if it was known to be committed before the other was sent, or has a lower
version. Versions are themselves checked against the first order. No position or history id is used,
and a reported age is only a claim to check.
"""

import math
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import permutations

from .histories import assign_histories
from .record import FALLBACK_INTERFACES, REFUSALS, STALENESS_BOUND_S, Answer, Call, Record, Violation, Write
from .states import Floor, FloorTimeline, History, State, is_refused
from .values import list_derived_keys, list_listing_keys

READ_ERRORS = {None, "OVERLOADED", "UNAVAILABLE", "HISTORYCHANGED", "DISCONNECTED"}
COMMIT_ERRORS = READ_ERRORS | REFUSALS | {"INDETERMINATE"}

# Indexed by promise, session, key and derived key.
SessionTimelines = defaultdict[tuple[str, str, str, str], FloorTimeline]


def list_sessions(call: Call, promise: str) -> list[tuple[str, str, float, float]]:
    """Returns each session's name for `promise`, the session, and the call's start and end in its order."""
    sessions: list[tuple[str, str, float, float]] = [(promise, call.actor, call.index, call.index)]
    if call.shared_session:
        sessions.append((promise, call.shared_session, call.start, call.end))
    if call.user:
        sessions.append((f"{promise}_across_tabs", call.user, call.start, call.delivered_at))
    return sessions


def get_earliest_order(state: State) -> float:
    """An edit is ordered by the draw of its permit, or without one by its commit."""
    call = state.transaction.attempts[0]
    return call.start if call.drawn_after is None else call.drawn_after


def get_lowest_floor(states: list[State]) -> Floor:
    """An answer such as "no such row" can reflect several states, so only the earliest is binding."""
    if not states:
        return Floor()
    starts, versions = zip(*(state.get_floor() for state in states))
    return Floor(min(starts), min(versions))


def is_certain_edit(state: State) -> bool:
    """SQL that deletes an absent row changes nothing, and supersedes no permit."""
    return state.body is not None or state.transaction.attempts[0].interface != "sql"


class Checker:
    def __init__(self, record: Record) -> None:
        self.record = record
        assignment, self.violations = assign_histories(record)
        self.call_histories = assignment.histories
        self.continued_calls = assignment.continued_calls
        self.check_counts: Counter[str] = Counter()
        # For each read of a replaced state, a lower bound on the time since it was replaced.
        self.staleness_s: dict[Call, float] = {}

    def check_record(self) -> list[Violation]:
        histories: list[History] = []
        for index in range(len(self.record.history_changes) + 1):
            calls = [call for call, possible in self.call_histories.items() if possible == {index}]
            histories.append(self.create_history(histories))
            calls += [
                call
                for call in self.continued_calls[index]
                if self.check_survival(histories[-1], call)
            ]
            calls.sort(key=lambda call: call.end)
            self.apply_replies(histories[-1], calls)
            self.check_writes(histories[-1])
            self.check_permits(histories[-1])
            self.check_sessions(histories[-1], calls)
            self.check_sessions_near_change(histories[-1], index)
        self.check_unique_versions()
        for call in self.record.calls:
            self.check_error(call, histories)
            if len(possible := self.call_histories.get(call, set())) > 1:
                self.check_ambiguous_read(call, [histories[index] for index in possible])
        return self.violations

    def check_promise(self, promise: str, holds: bool, call: Call, *details: object) -> None:
        self.check_counts[promise] += 1
        if not holds:
            self.violations.append(Violation(promise, call, " ".join(map(str, details))))

    def create_history(self, earlier: list[History]) -> History:
        if earlier:
            change = self.record.history_changes[len(earlier) - 1]
            history = History(change.end)
            for transaction in earlier[-1].transactions.values():
                history.inherit_transaction(transaction, earlier[-1].start, change)
            return history
        history = History(-math.inf)
        attempts_by_id: dict[str, list[Call]] = defaultdict(list)
        for call in self.record.calls:
            if call.writes:
                attempts_by_id[call.transaction_id].append(call)
        for attempts in attempts_by_id.values():
            if not is_refused(attempts):
                history.add_transaction([call for call in attempts if not call.is_refused()])
        return history

    def check_survival(self, history: History, call: Call) -> bool:
        """Returns whether `history` can have all that a call of an earlier one wrote and read."""
        holds = all(
            (call.transaction_id, write.key) in history.states for write in call.writes
        ) and all(history.find_answer_states(answer, call.end) for answer in call.answers)
        self.check_promise(
            "history_change_reported", holds, call, "was lost, and its session got no error"
        )
        return holds

    def apply_replies(self, history: History, calls: list[Call]) -> None:
        """Sets commit times and versions. A write with two versions has committed twice."""

        def apply_reply(call: Call, key: str, state: State, version: int | None) -> None:
            state.transaction.committed_by = min(state.transaction.committed_by, call.end)
            if version:
                history.states_by_version[key, version] = state
            if self.could_have_raised_version(state.transaction.start, call):
                return
            if state.version is None:
                state.version = version
            elif version is not None:
                promise = "request_id_commits_once" if call.writes else "version_matches_value"
                self.check_promise(
                    promise, version == state.version, call, "expected", state.version
                )

        receipts: dict[str, list[int]] = {}
        for call in calls:
            # Unlike a row's version, a receipt stays the same when versions are raised.
            if call.versions and history.transactions[call.transaction_id].start > history.start:
                expected = receipts.setdefault(call.transaction_id, call.versions)
                holds = call.versions == expected
                self.check_promise("request_id_commits_once", holds, call, "expected", expected)
            for index, write in enumerate(call.writes):
                state = history.states[call.transaction_id, write.key]
                # A repeated receipt can name a version of the previous history.
                has_version = call.versions and state.transaction.start > history.start
                apply_reply(call, write.key, state, call.versions[index] if has_version else None)
            for answer in call.answers:
                if answer.body is not None:
                    for state in history.find_states(answer.key, answer.body, call.end):
                        apply_reply(call, answer.key, state, answer.version)
        history.index_commits()

    def could_have_raised_version(self, write_start: float, call: Call) -> bool:
        """Returns whether versions can have been raised between `write_start` and `call.end`."""
        return (
            write_start < self.record.versions_raised_until
            and call.end > self.record.versions_raised_at
        )

    def check_writes(self, history: History) -> None:
        for transaction in history.transactions.values():
            call = transaction.attempts[0]
            for write in call.writes:
                state = history.states[call.transaction_id, write.key]
                if transaction.start < history.start:
                    continue
                floor = history.commit_timelines[write.key].get_floor_before(transaction.start)
                if state.version is None:
                    expected = history.states_by_version.get((write.key, write.expected_version))
                    if expected and transaction.committed_by < math.inf:
                        holds = expected.meets_floor(floor)
                        self.check_promise("condition_holds", holds, call, write)
                    continue
                self.check_promise(
                    "versions_rise", state.version > floor.version, call, write, floor
                )
                if write.expected_version is not None:
                    holds = self.could_meet_condition(history, write, state, floor)
                    self.check_promise("condition_holds", holds, call, write)

    def check_permits(self, history: History) -> None:
        """No edit commits under a permit after a later edit of its row."""
        for key, states in history.states_by_key.items():
            committed = [
                state for state in states
                if history.start < state.transaction.start and state.transaction.committed_by < math.inf
            ]
            edits = sorted(filter(is_certain_edit, committed), key=get_earliest_order)
            for state in committed:
                call = state.transaction.attempts[0]
                for later in edits[bisect_right(edits, call.drawn_by, key=get_earliest_order):]:
                    if later is not state and later.transaction.start < state.transaction.committed_by:
                        holds = later.meets_floor(state.get_floor())
                        self.check_promise("later_edit_is_kept", holds, call, key, "reverted", later.body)

    @staticmethod
    def could_meet_condition(history: History, write: Write, state: State, floor: Floor) -> bool:
        """Returns whether the state just before `state` can have had the expected version."""
        versions = (other.version or 0 for other in history.states_by_key[write.key])
        previous_version = max((v for v in versions if v < (state.version or 0)), default=0)
        floor = floor.merge_floor(Floor(version=previous_version))
        if write.expected_version == 0:
            expected = history.find_states(write.key, None, state.transaction.committed_by)
        else:
            raised = history.states_by_version.get((write.key, write.expected_version))
            expected = [
                other
                for other in history.states_by_key[write.key]
                if other.body
                and (other.version in (write.expected_version, None) or other is raised)
                and other.transaction.start < state.transaction.committed_by
            ]
            if previous_version > (write.expected_version or 0):
                return False
        return any(other is not state and other.meets_floor(floor) for other in expected)

    def check_sessions(self, history: History, calls: list[Call]) -> None:
        timelines: SessionTimelines = defaultdict(FloorTimeline)
        for call in calls:
            answer_states = [(answer, self.check_answer(history, timelines, call, answer)) for answer in call.answers]
            floors = [("read_your_writes", *written) for written in self.list_commit_floors(history, call)] + [
                ("monotonic_reads", answer.key, answer.derived_key, get_lowest_floor(states))
                for answer, states in answer_states
            ]
            for promise, key, derived_key, floor in floors:
                for name, session, _, end in list_sessions(call, promise):
                    timelines[name, session, key, derived_key].add_floor(end, floor)
            self.check_view_snapshots(history, call)
            self.check_counts_of_rows(call, answer_states)

    def check_counts_of_rows(self, call: Call, answer_states: list[tuple[Answer, list[State]]]) -> None:
        """A count lies between the rows that exist in every admissible state and those that exist in any."""
        presences: dict[tuple[str, int], dict[str, set[bool]]] = defaultdict(dict)
        for answer, states in answer_states:
            if answer.row_count is not None:
                presences[answer.derived_key, answer.row_count][answer.key] = {s.body is not None for s in states}
        for (derived_key, row_count), rows in presences.items():
            lowest, highest = sum(map(all, rows.values())), sum(map(any, rows.values()))
            self.check_promise(
                "count_matches_rows", lowest <= row_count <= highest, call, derived_key, row_count, lowest, highest)

    def list_commit_floors(self, history: History, call: Call) -> list[tuple[str, str, Floor]]:
        """Returns a floor for each row that `call` wrote, and for each key that shows it."""
        states = {
            write.key: history.states[call.transaction_id, write.key] for write in call.writes
        }
        return [
            (key, derived_key, state.get_floor())
            for key, state in states.items()
            for derived_key in ["", *self.list_covered_keys(history, call, key, state)]
        ]

    def list_covered_keys(self, history: History, call: Call, key: str, state: State) -> list[str]:
        """Returns the derived keys in which the session must see its write of the row `key`.

        In earlier releases, a receipt covers only the derived keys that the write changed. Each put
        has a new body, a page's own key has only the ids of its rows, and a delete of an absent row
        changes nothing.
        """
        derived_keys = list_derived_keys(key) + list_listing_keys(key)
        if call.start < self.record.upgraded_at and history.could_keep_presence(key, state):
            return [name for name in derived_keys if state.body and not name.startswith("page:")]
        return derived_keys

    def check_view_snapshots(self, history: History, call: Call) -> None:
        """A view's key that shows one write of a transaction must reflect its other writes."""
        for shown, other in permutations((a for a in call.answers if a.derived_key), 2):
            if shown.derived_key != other.derived_key or shown.key == other.key or not shown.body:
                continue
            for state in history.find_states(shown.key, shown.body, call.end):
                transaction_id = state.transaction.attempts[0].transaction_id
                if written := history.states.get((transaction_id, other.key)):
                    states = history.find_answer_states(other, call.end)
                    holds = any(state.meets_floor(written.get_floor()) for state in states)
                    self.check_promise("view_is_snapshot", holds, call, shown, other)

    def check_sessions_near_change(self, history: History, index: int) -> None:
        """Through its HISTORYCHANGED, a session has P3 and P4 in whichever history it reads."""
        floors: defaultdict[tuple[str, str, str], Floor] = defaultdict(Floor)
        for call, possible in self.call_histories.items():
            if not call.history_scope or min(possible) != index:
                continue
            written = self.list_commit_floors(history, call) if len(possible) == 1 else []
            for key, derived_key, floor in written:
                name = call.history_scope, key, derived_key
                floors[name] = floors[name].merge_floor(floor)
            for answer in call.answers:
                name = call.history_scope, answer.key, answer.derived_key
                floor = floors[name]
                states = [
                    state
                    for state in history.find_answer_states(answer, call.end)
                    # A resend can commit a lost transaction again.
                    if state.meets_floor(floor) or len(state.transaction.attempts) > 1
                ]
                if len(possible) > 1:
                    self.check_promise("session_holds_near_change", bool(states), call, answer)
                if len(states) == 1:
                    floors[name] = floor.merge_floor(states[0].get_floor())

    def check_unique_versions(self) -> None:
        """A version of a key has one value, also across the histories that lost commits."""
        bodies: dict[tuple[str, str, int], str | None] = {}
        for call in self.record.calls:
            written = [Answer(w.key, w.body, v) for w, v in zip(call.writes, call.versions)]
            for answer in written + call.answers:
                if version := answer.version or answer.derived_version:
                    body = bodies.setdefault((answer.key, answer.derived_key, version), answer.body)
                    self.check_promise("version_is_unique", body == answer.body, call, answer, body)

    def list_time_floors(
        self, history: History, call: Call, answer: Answer
    ) -> list[tuple[str, Floor]]:
        promise, bound_s = call.get_staleness_bound(answer.key)
        times = {promise: call.start - bound_s}
        if answer.age_s is not None:
            times["reported_age"] = call.start - answer.age_s
        if call.opened_at is not None:
            times["new_connection_is_current"] = call.opened_at
        if call.synced_at is not None:
            times["sync_covers_commits"] = call.synced_at
        if call.interface in FALLBACK_INTERFACES and self.record.is_cache_expired(call):
            times["fallback_is_current"] = call.start
        if not any(
            pause.name == call.process and pause.start < call.end and call.start < pause.end
            for pause in self.record.pauses
        ):
            times["bounded_staleness_at_return"] = call.end - STALENESS_BOUND_S
        timeline = history.commit_timelines[answer.key]
        return [(name, timeline.get_floor_before(time)) for name, time in times.items()]

    def check_answer(
        self, history: History, timelines: SessionTimelines, call: Call, answer: Answer
    ) -> list[State]:
        """Returns the states that the answer can reflect and that keep the promises."""
        time_floors = self.list_time_floors(history, call, answer)
        states = history.find_recent_answer_states(answer, time_floors[0][1].start, call.end)
        self.check_promise("answer_is_committed", bool(states), call, answer)
        if not states:
            return []
        if (
            answer.body is not None
            and (writer := states[0].transaction.attempts[0]).actor == call.actor
        ):
            self.check_promise("pipeline_order", writer.index < call.index, call, answer)
        key, derived_key = answer.key, answer.derived_key
        floors = time_floors + [
            (name, timelines[name, session, key, derived_key].get_floor_before(start))
            for promise in ("read_your_writes", "monotonic_reads")
            for name, session, start, _ in list_sessions(call, promise)
        ]
        for promise, floor in floors:
            remaining = [state for state in states if state.meets_floor(floor)]
            if floor != Floor():
                self.check_promise(promise, bool(remaining), call, answer, "is older than", floor)
            states = remaining or states
        self.measure_staleness(history.commit_timelines[answer.key], call, states)
        return states

    def measure_staleness(self, timeline: FloorTimeline, call: Call, states: list[State]) -> None:
        replaced_at = max(timeline.find_exclusion_time(state) for state in states)
        if replaced_at < call.start:
            self.staleness_s[call] = max(self.staleness_s.get(call, 0), call.start - replaced_at)

    def check_ambiguous_read(self, call: Call, histories: list[History]) -> None:
        """Checks a read close to a history change, which must be right in one of the histories."""
        for answer in call.answers:
            floors = [self.list_time_floors(history, call, answer) for history in histories]
            holds = any(
                all(state.meets_floor(floor) for _, floor in history_floors)
                for history, history_floors in zip(histories, floors)
                for state in history.find_answer_states(answer, call.end)
            )
            self.check_promise("fresh_in_either_history", holds, call, answer)

    def check_error(self, call: Call, histories: list[History]) -> None:
        if call.error:
            allowed_errors = COMMIT_ERRORS if call.writes else READ_ERRORS
            self.check_promise("error_is_typed", call.error in allowed_errors, call)
        if call.error == "CONFLICT" and not self.could_have_raised_version(call.start, call):
            holds = any(
                self.could_conflict(history, attempt, write)
                for attempt in self.find_conflict_attempts(call)
                for history in histories
                for write in call.writes
            )
            self.check_promise("conflict_is_real", holds, call)
        for phase in self.record.phases:
            if (
                call.keys
                and phase.name == "rolling_restart"
                and phase.start < call.start < phase.end
            ):
                must_reconnect = call.error == "DISCONNECTED" and call.interface != "java"
                self.check_promise(
                    "rolling_restart_fails_no_read", not call.error or must_reconnect, call
                )

    def find_conflict_attempts(self, call: Call) -> Iterator[Call]:
        """Yields `call`, and each attempt whose recorded conflict it can have repeated."""
        yield call
        if call.permit or call.request_id:
            for attempt in self.record.calls:
                if (
                    attempt.transaction_id == call.transaction_id
                    and attempt.start < call.end
                    and attempt.error in {"CONFLICT", "INDETERMINATE", "DISCONNECTED"}
                ):
                    yield attempt

    def could_conflict(self, history: History, call: Call, write: Write) -> bool:
        if write.expected_version is None:
            return False
        floor = history.commit_timelines[write.key].get_floor_before(call.start)
        return any(
            state.transaction.start < call.end
            and state.meets_floor(floor)
            and (
                (state.version if state.body else 0) != write.expected_version
                or (state.body and self.could_have_raised_version(state.transaction.start, call))
            )
            for state in [history.initial_state, *history.states_by_key[write.key]]
        )
