"""Derives from the record the states that each key can have had in one history."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict
from dataclasses import dataclass
from itertools import accumulate
from typing import NamedTuple

from .record import Answer, Call, HistoryChange


class Floor(NamedTuple):
    """Excludes every state committed before `start`, and every version below `version`."""

    start: float = -math.inf
    version: int = 0

    def merge_floor(self, other: "Floor") -> "Floor":
        return Floor(max(self.start, other.start), max(self.version, other.version))


class FloorTimeline:
    """The running maximum of floors over time."""

    def __init__(self) -> None:
        self.times: list[float] = []
        self.floors = [Floor()]

    def add_floor(self, time: float, floor: Floor) -> None:
        index = bisect_right(self.times, time)
        self.times.insert(index, time)
        self.floors[index + 1:] = [other.merge_floor(floor) for other in self.floors[index:]]

    def get_floor_before(self, time: float) -> Floor:
        return self.floors[bisect_left(self.times, time)]

    def find_exclusion_time(self, state: "State") -> float:
        """Returns the first time at which the floor excludes `state`."""
        index = bisect_left(self.floors, True, key=lambda floor: not state.meets_floor(floor))
        return self.times[index - 1] if index < len(self.floors) else math.inf


@dataclass
class Transaction:
    """If it committed, it did so between `start` and `committed_by`."""

    attempts: list[Call]
    start: float
    # The first acknowledgement or read of any of its writes; infinite if there is none.
    committed_by: float = math.inf
    # The end of an asynchronous commit, which binds no read because a crash can undo it.
    visible_by: float = math.inf

    def get_latest_commit_time(self) -> float:
        return min(self.committed_by, self.visible_by)


@dataclass(eq=False)
class State:
    """One write of a transaction. Its version is known once a reply has named it."""

    transaction: Transaction
    body: str | None
    version: int | None = None

    def get_floor(self) -> Floor:
        return Floor(self.transaction.start, self.version or 0)

    def meets_floor(self, floor: Floor) -> bool:
        return self.transaction.get_latest_commit_time() >= floor.start and (
            self.version is None or self.version >= floor.version
        )


class StateIndex:
    """Finds the states of one key that can have been committed within a period, without a scan of all."""

    def __init__(self, states: list[State]) -> None:
        self.unconfirmed = [state for state in states if state.transaction.get_latest_commit_time() == math.inf]
        self.confirmed = sorted(set(states) - set(self.unconfirmed), key=lambda state: state.transaction.start)
        self.starts = [state.transaction.start for state in self.confirmed]
        self.latest_commits = list(accumulate((s.transaction.get_latest_commit_time() for s in self.confirmed), max))

    def list_states(self, after: float, before: float) -> list[State]:
        candidates = self.confirmed[bisect_left(self.latest_commits, after):bisect_left(self.starts, before)]
        return [
            state for state in candidates + self.unconfirmed
            if state.transaction.start < before and state.transaction.get_latest_commit_time() >= after
        ]


def is_refused(attempts: list[Call]) -> bool:
    return all(attempt.is_refused() for attempt in attempts)


class History:
    """Has a state for each write that was neither refused nor lost with an earlier history."""

    def __init__(self, start: float) -> None:
        self.start = start
        self.transactions: dict[str, Transaction] = {}
        self.states: dict[tuple[str, str], State] = {}
        self.states_by_key: dict[str, list[State]] = defaultdict(list)
        self.states_by_body: dict[tuple[str, str | None], list[State]] = defaultdict(list)
        # A state has several versions if they were raised while it was current.
        self.states_by_version: dict[tuple[str, int | None], State] = {}
        self.commit_timelines: dict[str, FloorTimeline] = defaultdict(FloorTimeline)
        self.state_indexes: dict[str, StateIndex] = {}
        self.initial_state = State(Transaction([], -math.inf, -math.inf), None)

    def add_transaction(self, attempts: list[Call]) -> Transaction:
        first = attempts[0]
        transaction = self.transactions[first.transaction_id] = Transaction(attempts, first.start)
        if first.is_visible:
            transaction.visible_by = first.end
        for write in first.writes:
            state = self.states[first.transaction_id, write.key] = State(transaction, write.body)
            self.states_by_key[write.key].append(state)
            self.states_by_body[write.key, write.body].append(state)
        return transaction

    def inherit_transaction(
        self, earlier: Transaction, earlier_history_start: float, change: HistoryChange
    ) -> None:
        """Adds a transaction of the previous history, unless `change` certainly lost it."""
        if earlier.committed_by < change.retained_before:
            self.add_transaction(earlier.attempts).committed_by = earlier.committed_by
            return
        receipt_times = [
            attempt.end
            for attempt in earlier.attempts
            if attempt.versions and earlier_history_start < attempt.start <= change.end
        ]
        if change.is_promotion and receipt_times:
            self.add_transaction(earlier.attempts).committed_by = min(receipt_times)
            return
        attempts = [
            attempt
            for attempt in earlier.attempts
            if attempt.start <= change.lost_after or attempt.end >= change.start or attempt.error
        ]
        if not is_refused(attempts):
            self.add_transaction(attempts)

    def index_commits(self) -> None:
        for key, states in self.states_by_key.items():
            self.state_indexes[key] = StateIndex([self.initial_state, *states])
            for state in sorted(states, key=lambda state: state.transaction.committed_by):
                self.commit_timelines[key].add_floor(
                    state.transaction.committed_by, state.get_floor()
                )

    def could_keep_presence(self, key: str, state: State) -> bool:
        """Returns whether a put can have replaced a row, or a delete can have found none."""
        floor = self.commit_timelines[key].get_floor_before(state.transaction.start)
        return any(
            other is not state
            and (other.body is None) == (state.body is None)
            and other.transaction.start < state.transaction.committed_by
            and other.meets_floor(floor)
            for other in [self.initial_state, *self.states_by_key[key]]
        )

    def find_answer_states(self, answer: Answer, before: float) -> list[State]:
        """Returns the states that `answer` can reflect."""
        if answer.excluded_range is None:
            return self.find_states(answer.key, answer.body, before)
        return [
            state
            for state in [self.initial_state, *self.states_by_key[answer.key]]
            if state.transaction.start < before and answer.admits_body(state.body)
        ]

    def find_recent_answer_states(self, answer: Answer, after: float, before: float) -> list[State]:
        """Omits the states that were committed before the time `after`, unless there are no others."""
        if answer.body is None and (index := self.state_indexes.get(answer.key)):
            if states := [state for state in index.list_states(after, before) if answer.admits_body(state.body)]:
                return states
        return self.find_answer_states(answer, before)

    def find_states(self, key: str, body: str | None, before: float) -> list[State]:
        """Returns the states with `body` whose commit began before the time `before`."""
        states = [
            state for state in self.states_by_body[key, body] if state.transaction.start < before
        ]
        return states if body is not None else [self.initial_state, *states]
