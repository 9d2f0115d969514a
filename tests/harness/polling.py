"""Waits for conditions."""

import time
from collections.abc import Callable
from typing import TypeVar

Result = TypeVar("Result")


def wait_until(condition: Callable[[], Result | None], description: str, timeout_s: float = 90) -> Result:
    """Returns the first true result of `condition`, which counts as false while it raises OSError."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        try:
            if result := condition():
                return result
        except OSError:
            pass
        time.sleep(0.1)
    raise RuntimeError(f"timeout_s={timeout_s} elapsed waiting for {description}")
