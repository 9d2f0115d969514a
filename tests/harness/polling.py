"""Waits for conditions."""

import time
from collections.abc import Callable


def wait_until(condition: Callable[[], object], description: str, timeout_s: float = 90) -> None:
    """Polls `condition`, which counts as false while it raises OSError."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        try:
            if condition():
                return
        except OSError:
            pass
        time.sleep(0.1)
    raise RuntimeError(f"timeout_s={timeout_s} elapsed waiting for {description}")
