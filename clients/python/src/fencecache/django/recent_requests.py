"""What a process remembers of its users' requests, because their cookies cannot show it."""

import threading
import time

from django.http import HttpRequest

from .scope import RECENT_COMMIT_AGE_S

MAX_MARKER_COUNT = 8
ENTRY_COUNT = 16_384


def hash_request(request: HttpRequest, text: str) -> int:
    return hash((text, *map(request.META.get, ["HTTP_USER_AGENT", "HTTP_X_FORWARDED_FOR", "REMOTE_ADDR"])))


class RecentRequests:
    """Two tables of fixed size, in which a new entry can replace any other. Thread-safe."""

    def __init__(self) -> None:
        # The hash of the requests, the time of the first, and their count.
        self._marker_usages = [(0, 0.0, 0)] * ENTRY_COUNT
        self._failed_tokens = [0] * ENTRY_COUNT
        self._lock = threading.Lock()

    def try_add_marker(self, request: HttpRequest) -> bool:
        """Limits the markers of one user's concurrent requests. Confusing two users only costs them probes."""
        request_hash = hash_request(request, request.META.get("HTTP_COOKIE", ""))
        index = request_hash % ENTRY_COUNT
        now_s = time.monotonic()
        with self._lock:
            previous_hash, start_s, count = self._marker_usages[index]
            if previous_hash != request_hash or now_s - start_s >= RECENT_COMMIT_AGE_S:
                start_s, count = now_s, 0
            self._marker_usages[index] = (request_hash, start_s, count + 1)
        return count < MAX_MARKER_COUNT

    def record_failed_token(self, request: HttpRequest, token: str) -> None:
        token_hash = hash_request(request, token)
        self._failed_tokens[token_hash % ENTRY_COUNT] = token_hash

    def has_failed_token(self, request: HttpRequest, token: str) -> bool:
        """Returns whether this user has been told that `token` covers lost commits."""
        token_hash = hash_request(request, token)
        return self._failed_tokens[token_hash % ENTRY_COUNT] == token_hash
