"""Stores and sends cookies by the rules of RFC 6265, for one host name over plain HTTP."""

import math
import threading
import time
from email.utils import parsedate_to_datetime

# Chromium's limits.
MAX_COOKIE_BYTES = 4096
MAX_COOKIE_COUNT = 180


def parse_lifetime(attributes: dict[str, str]) -> float:
    """Returns the cookie's lifetime in seconds. Max-Age takes precedence over Expires."""
    if "max-age" in attributes:
        return int(attributes["max-age"])
    if "expires" in attributes:
        return parsedate_to_datetime(attributes["expires"]).timestamp() - time.time()
    return math.inf


class CookieJar:
    """Thread-safe. Times are on the monotonic clock."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        # By name and path, the value and the time of its expiry.
        self.cookies: dict[tuple[str, str], tuple[str, float]] = {}

    def store_cookies(self, headers: list[str], time_s: float) -> None:
        """Applies the Set-Cookie `headers` of a response that arrives at `time_s`."""
        with self.lock:
            for header in headers:
                (name, _, value), *pairs = (part.strip().partition("=") for part in header.split(";"))
                attributes = {key.lower(): text for key, _, text in pairs}
                if "secure" not in attributes and len(name + value) <= MAX_COOKIE_BYTES:
                    key = name, attributes.get("path", "/")
                    self.cookies.pop(key, None)
                    self.cookies[key] = value, time_s + parse_lifetime(attributes)
            unexpired = [(key, cookie) for key, cookie in self.cookies.items() if cookie[1] > time_s]
            self.cookies = dict(unexpired[-MAX_COOKIE_COUNT:])

    def format_header(self, request_path: str, time_s: float) -> str:
        with self.lock:
            return "; ".join(
                f"{name}={value}" for (name, path), (value, expiry_s) in self.cookies.items()
                if expiry_s > time_s and f"{request_path}/".startswith(path.rstrip("/") + "/"))
