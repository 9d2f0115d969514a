"""A record of calls, and its check against the promises.

Each row has a sequence that its writes only raise, so an answer is checked by comparing sequences.
"""

import bisect
import enum
import itertools
from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

STALENESS_BOUND_S = 5


class Operation(enum.Enum):
    READ = "read"
    COMMIT = "commit"
    CACHED_SQL = "SQL on a cached table"
    UNCACHED_SQL = "SQL on an uncached table"


class Call(NamedTuple):
    operation: Operation
    row_id: int
    sequence: int
    start_s: float
    end_s: float
    error: str


class SequenceIndex:
    """Finds the highest sequence that a row had reached before a given time."""

    def __init__(self, events: Iterable[tuple[int, float, int]]) -> None:
        """Each event is a row id, a time and a sequence."""
        self.times_s: dict[int, list[float]] = defaultdict(list)
        self.maxima: dict[int, list[int]] = {}
        for row_id, group in itertools.groupby(sorted(events), lambda event: event[0]):
            row_events = list(group)
            self.times_s[row_id] = [event[1] for event in row_events]
            self.maxima[row_id] = list(itertools.accumulate((event[2] for event in row_events), max))

    def find_sequence(self, row_id: int, time_s: float) -> int:
        index = bisect.bisect_left(self.times_s[row_id], time_s)
        return self.maxima[row_id][index - 1] if index else 0


def list_violations(calls: list[Call], final_sequences: dict[int, int]) -> list[str]:
    """All reads and commits are of one session. No call is exempt, since no failover may lose a visible write."""
    writes = [call for call in calls if call.operation in (Operation.COMMIT, Operation.CACHED_SQL)]
    acknowledged_writes = [call for call in writes if not call.error]
    reads = [call for call in calls if call.operation is Operation.READ and not call.error]
    started = SequenceIndex((call.row_id, call.start_s, call.sequence) for call in writes)
    acknowledged = SequenceIndex((call.row_id, call.end_s, call.sequence) for call in acknowledged_writes)
    committed = SequenceIndex(
        (call.row_id, call.end_s, call.sequence) for call in acknowledged_writes if call.operation is Operation.COMMIT)
    returned = SequenceIndex((call.row_id, call.end_s, call.sequence) for call in reads)

    violations = [f"lost write: {call}" for call in acknowledged_writes if call.sequence > final_sequences[call.row_id]]
    for read in reads:
        if not 0 <= read.sequence <= started.find_sequence(read.row_id, read.end_s):
            violations.append(f"value never written: {read}")
        elif read.sequence < acknowledged.find_sequence(read.row_id, read.start_s - STALENESS_BOUND_S):
            violations.append(f"stale read: {read}")
        elif read.sequence < committed.find_sequence(read.row_id, read.start_s):
            violations.append(f"missed own write: {read}")
        elif read.sequence < returned.find_sequence(read.row_id, read.start_s):
            violations.append(f"backward read: {read}")
    return violations
