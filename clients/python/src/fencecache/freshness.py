"""The staleness bound at the time that a call returns.

The gateway checks a reply when it writes it. The reply then ages until the last one of its pipeline has been read.
"""

import time
from collections.abc import Callable
from typing import Any

from .errors import UnavailableError
from .writes import Command

# The bound of 5 s, less 1% for the drift of clocks and 50 ms for the return.
MAX_AGE_S = 4.9
# The gateway writes no answer with a higher proven age.
MAX_GATEWAY_AGE_S = 4.5
MAX_ATTEMPT_COUNT = 3


def is_fresh(sent_at_s: float, age_s: float = MAX_GATEWAY_AGE_S) -> bool:
    """Returns whether the reply to a command of the monotonic time `sent_at_s` may be returned now."""
    return age_s + time.monotonic() - sent_at_s <= MAX_AGE_S


def read_fresh_replies(run_reads: Callable[[list[Command]], list[Any]], commands: list[Command]) -> list[Any]:
    """Returns the reply to each `DB.GET` of `commands`. It repeats those whose replies have expired."""
    replies: list[Any] = [None] * len(commands)
    sent_at_s = [0.0] * len(commands)
    expired_indexes = list(range(len(commands)))
    for _ in range(MAX_ATTEMPT_COUNT):
        now_s = time.monotonic()
        for index, reply in zip(expired_indexes, run_reads([commands[index] for index in expired_indexes])):
            replies[index], sent_at_s[index] = reply, now_s
        expired_indexes = [
            index for index, reply in enumerate(replies) if not is_fresh(sent_at_s[index], reply[2] / 1000)]
        if not expired_indexes:
            return replies
    raise UnavailableError(f"answers expired before the call could return, in attempt_count={MAX_ATTEMPT_COUNT}")
