"""Carries a user's session from one request to the next. The Node package and the Spring starter use the same cookies.

    PREFIX_commit   a random id, replaced by each request whose writes or reads no token covers
    PREFIX_writing  present for a short time after such a request, which may still be running
    PREFIX_session  ID.TOKEN, where TOKEN has observed the commits behind that ID
    PREFIX_HASH     a marker: the hash of a recent token that no later one is known to cover

A slow response can replace a token with an older one. The two ids then differ, or the lost token's marker remains, and
the next read probes the primary.
"""

import hashlib
import re
import uuid

from django.conf import settings
from django.core.exceptions import ImproperlyConfigured
from django.http import HttpRequest, HttpResponse
from django.utils.cache import patch_cache_control

from .conf import get_settings
from .recent_requests import MAX_MARKER_COUNT, RecentRequests
from .scope import RECENT_COMMIT_AGE_S, Scope

COOKIE_MODES = ["all-readers", "writers-only"]
COOKIE_SYNTAX = re.compile(r'([^=]+)="?([\w.-]{1,1024})"?', re.ASCII)
NO_OBSERVED_ID = "none"
# Starts the commit id of a request that has not written.
READ_ID_PREFIX = "read-"
# A write is visible to everybody after 5 s. The rest covers what a response does while it is streamed.
WRITING_COOKIE_AGE_S = 30
MARKER_LENGTH = 12
MARKER_SYNTAX = re.compile(f"[0-9a-f]{{{MARKER_LENGTH}}}")
# Replaces new markers while there are too many. It matches no token and is never deleted.
OVERFLOW_MARKER = "0" * MARKER_LENGTH


def get_cookie_mode() -> str:
    mode: str = get_settings().cookie_mode
    if mode not in COOKIE_MODES:
        raise ImproperlyConfigured(f'FENCECACHE["COOKIE_MODE"]={mode!r} must be one of {COOKIE_MODES}')
    return mode


def compute_marker(token: str) -> str:
    return hashlib.md5(token.encode(), usedforsecurity=False).hexdigest()[:MARKER_LENGTH]


class SessionCookies:
    """The cookies of one request, and those of its response."""

    def __init__(self, request: HttpRequest, recent_requests: RecentRequests) -> None:
        self._request = request
        self._recent_requests = recent_requests
        self._prefix = f"{get_settings().cookie_prefix}_"
        # After a change of domain, a name has one value per domain, of which request.COOKIES keeps only one.
        cookies: dict[str, list[str]] = {}
        for pair in request.META.get("HTTP_COOKIE", "").split(";"):
            if (match := COOKIE_SYNTAX.fullmatch(pair.strip())) and match[1].startswith(self._prefix):
                cookies.setdefault(match[1].removeprefix(self._prefix), []).append(match[2])
        self._commit_id = "-".join(cookies.get("commit", []))
        self._session_values = cookies.get("session", [])
        observed_id, _, token = (self._session_values[0] if len(self._session_values) == 1 else "").rpartition(".")
        self._markers = list(filter(MARKER_SYNTAX.fullmatch, cookies))
        self._has_lost_token = len(self._session_values) > 1 or bool(set(self._markers) - {compute_marker(token)})
        self._tracks_reads = bool(cookies) or get_cookie_mode() == "all-readers"
        self.token = token or None
        self.needs_probe = self._has_lost_token or "writing" in cookies or observed_id != self._commit_id
        self.has_unobserved_write = (
            self._commit_id not in ("", observed_id) and not self._commit_id.startswith(READ_ID_PREFIX))

    def write_cookies(self, response: HttpResponse, scope: Scope) -> None:
        if not (self._tracks_reads or scope.has_written):
            return
        if scope.has_written or scope.has_uncovered_read:
            self._set_cookie(response, "commit", f"{'' if scope.has_written else READ_ID_PREFIX}{uuid.uuid4()}")
            self._set_cookie(response, "writing", "1", WRITING_COOKIE_AGE_S)
        session = scope.session
        # Read before the token, which must cover the observation.
        has_observed = session is not None and not session.has_unobserved_commits
        token = scope.get_token()
        if token == self.token and self.has_failed_token():
            self._write_session(response, "", has_observed=False)
        elif session is not None:
            self._write_session(response, token or "", has_observed)

    def has_failed_token(self) -> bool:
        return self.token is not None and self._recent_requests.has_failed_token(self._request, self.token)

    def record_history_change(self) -> None:
        """Lets a later response discard the token, in case this one has sent its headers."""
        if self.token:
            self._recent_requests.record_failed_token(self._request, self.token)

    def _write_session(self, response: HttpResponse, token: str, has_observed: bool) -> None:
        value = f"{self._commit_id if has_observed else NO_OBSERVED_ID}.{token}"
        if not (token or self.token) or (value in self._session_values and not self._has_lost_token):
            return
        if settings.SESSION_COOKIE_DOMAIN:
            # Deletes the host's token, which would stay beside the domain's. The key is not the cookie's name.
            response.delete_cookie(f"{self._prefix}session")
            response.cookies[f"{self._prefix}host_session"] = response.cookies.pop(f"{self._prefix}session")
        self._set_cookie(response, "session", value)
        has_capacity = len(self._markers) <= MAX_MARKER_COUNT and self._recent_requests.try_add_marker(self._request)
        new_marker = compute_marker(token) if has_capacity else OVERFLOW_MARKER
        self._set_cookie(response, new_marker, "1", RECENT_COMMIT_AGE_S)
        if has_observed:
            covered_markers = [marker for marker in self._markers if marker not in (new_marker, OVERFLOW_MARKER)]
            # The limit bounds the size of the headers. The other markers expire.
            for marker in covered_markers[:MAX_MARKER_COUNT]:
                self._set_cookie(response, marker, "", 0)

    def _set_cookie(self, response: HttpResponse, name_suffix: str, value: str, max_age_s: int | None = None) -> None:
        response.set_cookie(
            self._prefix + name_suffix, value, max_age=max_age_s, domain=settings.SESSION_COOKIE_DOMAIN, httponly=True,
            samesite="Lax", secure=self._request.is_secure())
        patch_cache_control(response, private=True)
