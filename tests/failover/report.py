"""Summarizes the availability of each operation during one event."""

import itertools
from collections import Counter
from typing import NamedTuple

from .history import Call, Operation

ON_TIME_S = 0.01
SLOW_CALL_S = 0.25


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
        slow_count = sum(call.end_s - call.start_s > SLOW_CALL_S for call in selected)
        lines.append(
            f"  {operation.value:25} calls={len(selected):<6} failed={errors.total():<5} slow={slow_count:<5}"
            f" longest_outage_s={outage.end_s - outage.start_s:<5.1f} ending_at_s={outage.end_s - start_s:<5.1f}"
            f" {errors.most_common(2) or ''}")
    recovery_s = find_outage(calls_by_operation[Operation.UNCACHED_SQL], start_s, end_s).end_s
    reads = [call for call in calls_by_operation[Operation.READ] if 2 <= call.start_s - recovery_s < 7]
    if reads:
        on_time_count = sum(not call.error and call.end_s - call.start_s <= ON_TIME_S for call in reads)
        lines.append(f"  reads within 10 ms, 2 to 7 s after SQL's longest outage: {on_time_count / len(reads):.1%}")
    return "\n".join(lines)
