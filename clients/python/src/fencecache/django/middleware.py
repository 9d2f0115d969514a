"""Gives each request the scope of its user's session."""

import logging
import time
from collections.abc import AsyncIterator, Callable, Iterator
from math import ceil
from typing import Any

from django.conf import settings
from django.core import checks
from django.core.signals import request_finished, request_started
from django.http import HttpRequest, HttpResponse

from ..errors import HistoryChangedError, OverloadedError, UnavailableError
from .conf import get_settings
from .cookies import SessionCookies, get_cookie_mode
from .recent_requests import RecentRequests
from .scope import Scope, thread_state

SAFE_METHODS = {"GET", "HEAD", "OPTIONS", "TRACE"}
STATUS_CODES_WITHOUT_BODY = {204, 304}
MIDDLEWARE_NAMES = {"fencecache.django.OwnEditsMiddleware", "fencecache.django.middleware.OwnEditsMiddleware"}


class OwnEditsMiddleware:
    """Continues each user's session on every server, and turns a refused read into 503."""

    def __init__(self, get_response: Callable[[HttpRequest], HttpResponse]) -> None:
        self.get_response = get_response
        self.recent_requests = RecentRequests()
        # Refuses an unknown mode when the server starts.
        get_cookie_mode()
        request_started.connect(record_request_signal)
        request_finished.connect(record_request_signal)

    def __call__(self, request: HttpRequest) -> HttpResponse:
        cookies = SessionCookies(request, self.recent_requests)
        scope = Scope(cookies.token, cookies.needs_probe, is_writing=request.method not in SAFE_METHODS)
        scope.on_history_change = cookies.record_history_change
        with scope.activate():
            response = self.get_response(request)
        # Only a token that covers the user's edit can reveal its loss after the body has shown it.
        needs_probe = scope.has_read_own_transaction and time.monotonic() >= scope.falls_back_until_s
        if response.streaming and getattr(response, "file_to_stream", None) is None:
            if cookies.has_failed_token() and not scope.has_written:
                # If the first chunk failed again, a WSGI server would drop the cookies that discard the token.
                response.close()
                response = create_refusal(retry_after_s=1)
            else:
                # No cookie can follow the headers, so these must assume that the body reads.
                if request.method != "HEAD" and response.status_code not in STATUS_CODES_WITHOUT_BODY:
                    scope.has_uncovered_read = True
                    needs_probe |= scope.has_written or cookies.has_unobserved_write
                chunks = response.streaming_content
                response.streaming_content = (
                    bind_async_chunks(scope, chunks) if response.is_async else bind_sync_chunks(scope, chunks))
        if needs_probe and get_settings().url:
            scope.get_session().try_observe_commits()
        cookies.write_cookies(response, scope)
        if thread_state.is_serving_request:
            thread_state.request_scope = scope
        return response

    def process_exception(self, request: HttpRequest, error: Exception) -> HttpResponse | None:
        is_failed_read = isinstance(error, HistoryChangedError) and error.permit is None
        if not (is_failed_read or isinstance(error, (OverloadedError, UnavailableError))):
            return None
        logging.getLogger("fencecache").warning("refused path=%r: %r", request.path, error)
        return create_refusal(ceil(error.retry_after_s) if isinstance(error, OverloadedError) else 1)


def create_refusal(retry_after_s: int) -> HttpResponse:
    headers = {"Retry-After": str(retry_after_s)}
    return HttpResponse("Service Unavailable", status=503, content_type="text/plain", headers=headers)


def record_request_signal(signal: Any, **_: Any) -> None:
    """Also under ASGI, Django sends both signals on the thread that runs the request's synchronous code."""
    thread_state.is_serving_request = signal is request_started
    thread_state.request_scope = None


def check_middleware_position(**_: Any) -> list[checks.CheckMessage]:
    index = next((index for index, name in enumerate(settings.MIDDLEWARE) if name in MIDDLEWARE_NAMES), 0)
    # Django's own middleware reads no view.
    earlier_names = [name for name in settings.MIDDLEWARE[:index] if not name.startswith("django.")]
    if not earlier_names:
        return []
    return [checks.Warning(
        f"MIDDLEWARE lists {earlier_names} before OwnEditsMiddleware. Their reads and writes are not part of the "
        "user's session, and a read before the view raises ImproperlyConfigured.",
        hint="Move OwnEditsMiddleware to the start of MIDDLEWARE.", id="fencecache.W100")]


def bind_sync_chunks(scope: Scope, chunks: Iterator[bytes]) -> Iterator[bytes]:
    """Computes each chunk in `scope`, although the middleware has returned by then."""
    while True:
        with scope.activate():
            chunk = next(chunks, None)
        if chunk is None:
            return
        yield chunk


async def bind_async_chunks(scope: Scope, chunks: AsyncIterator[bytes]) -> AsyncIterator[bytes]:
    while True:
        with scope.activate():
            chunk = await anext(chunks, None)
        if chunk is None:
            return
        yield chunk


checks.register(check_middleware_position)
