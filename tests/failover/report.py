"""Summarizes the availability of each operation during one event."""

import itertools
from collections import Counter
from typing import NamedTuple

from .history import Call, Operation
from .load import WRITTEN_ROW_COUNT

ON_TIME_S = 0.01
SLOW_READ_S = 0.25


class Outage(NamedTuple):
    """The longest interval in which no call of an operation succeeded."""

    start_s: float
    end_s: float


def find_outage(calls: list[Call], start_s: float, end_s: float) -> Outage:
    success_times_s = sorted(call.end_s for call in calls if not call.error and call.end_s < end_s)
    return Outage(*max(itertools.pairwise([start_s, *success_times_s, end_s]), key=lambda pair: pair[1] - pair[0]))


def format_event(name: str, calls: list[Call], start_s: float, end_s: float) -> str:
    lines = [f"{name} ({end_s - start_s:.0f} s)"]
    calls_by_operation = {operation: [call for call in calls if call.operation is operation] for operation in Operation}
    for operation, selected in calls_by_operation.items():
        outage = find_outage(selected, start_s, end_s)
        errors = Counter(call.error[:90] for call in selected if call.error)
        lines.append(
            f"  {operation.value:25} calls={len(selected):<6} failed={errors.total():<5}"
            f" longest_outage_s={outage.end_s - outage.start_s:<5.1f} ending_at_s={outage.end_s - start_s:<5.1f}"
            f" {errors.most_common(2) or ''}")
    slow_reads = [call for call in calls_by_operation[Operation.READ] if call.end_s - call.start_s > SLOW_READ_S]
    if slow_reads:
        lines.append(
            f"  reads over {SLOW_READ_S} s: {len(slow_reads)},"
            f" started_at_s={min(call.start_s for call in slow_reads) - start_s:.1f}"
            f" to {max(call.start_s for call in slow_reads) - start_s:.1f},"
            f" max_duration_s={max(call.end_s - call.start_s for call in slow_reads):.1f},"
            f" of written rows: {sum(call.row_id < 2 * WRITTEN_ROW_COUNT for call in slow_reads)}")
    recovery_s = find_outage(calls_by_operation[Operation.UNCACHED_SQL], start_s, end_s).end_s
    reads = [call for call in calls_by_operation[Operation.READ] if 2 <= call.start_s - recovery_s < 7]
    if reads:
        on_time_count = sum(not call.error and call.end_s - call.start_s <= ON_TIME_S for call in reads)
        lines.append(f"  reads within 10 ms, 2 to 7 s after SQL's longest outage: {on_time_count / len(reads):.1%}")
    return "\n".join(lines)
