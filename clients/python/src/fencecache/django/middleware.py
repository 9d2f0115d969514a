"""Carries a user's session in two cookies, from the user's first write on."""

import logging
from collections.abc import AsyncIterator, Callable, Iterator
from math import ceil

from django.conf import settings
from django.http import HttpRequest, HttpResponse
from django.utils.cache import patch_cache_control

from ..errors import HistoryChangedError, OverloadedError, UnavailableError
from .conf import get_settings
from .scope import Scope, current_scope

SAFE_METHODS = {"GET", "HEAD", "OPTIONS", "TRACE"}
# A write is visible to everybody after 5 s. The rest covers writes while a response is streamed.
WRITING_COOKIE_AGE_S = 30


class OwnEditsMiddleware:
    """Shows each user their own edits on every server, and turns a refused read into 503.

    The writing cookie makes each request's first read probe the primary. It does not depend on the token, so a write
    needs no cache, and a slow response that restores an older token hides no edit.
    """

    def __init__(self, get_response: Callable[[HttpRequest], HttpResponse]) -> None:
        self.get_response = get_response
        self.token_cookie = f"{get_settings().cookie_prefix}_session"
        self.writing_cookie = f"{get_settings().cookie_prefix}_writing"

    def __call__(self, request: HttpRequest) -> HttpResponse:
        token = request.COOKIES.get(self.token_cookie) or None
        follows_write = self.writing_cookie in request.COOKIES
        scope = Scope(token, follows_write, is_writing=request.method not in SAFE_METHODS)
        with scope.activate():
            response = self.get_response(request)
        if response.streaming and getattr(response, "file_to_stream", None) is None:
            chunks = response.streaming_content
            response.streaming_content = (
                bind_async_chunks(scope, chunks) if response.is_async else bind_sync_chunks(scope, chunks))
        if not (token or follows_write or scope.has_written):
            return response
        new_token = token if scope.session is None else scope.session.latest_token
        # No token covers what a fallback has read, or what the user read under a discarded token.
        if scope.has_written or scope.has_fallen_back or (token and not new_token):
            set_cookie(request, response, self.writing_cookie, "1", WRITING_COOKIE_AGE_S)
        if new_token != token:
            set_cookie(request, response, self.token_cookie, new_token or "", None if new_token else 0)
        return response

    def process_exception(self, request: HttpRequest, error: Exception) -> HttpResponse | None:
        if not isinstance(error, (HistoryChangedError, OverloadedError, UnavailableError)):
            return None
        scope = current_scope.get()
        if isinstance(error, HistoryChangedError) and scope is not None:
            scope.get_session().discard_token()
        retry_after_s = ceil(error.retry_after_s) if isinstance(error, OverloadedError) else 1
        response = HttpResponse("Service Unavailable", status=503, content_type="text/plain")
        response["Retry-After"] = str(retry_after_s)
        logging.getLogger("fencecache").warning("refused path=%r: %r", request.path, error)
        return response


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


def set_cookie(request: HttpRequest, response: HttpResponse, name: str, value: str, max_age_s: int | None) -> None:
    response.set_cookie(
        name, value, max_age=max_age_s, domain=settings.SESSION_COOKIE_DOMAIN, httponly=True, samesite="Lax",
        secure=request.is_secure())
    patch_cache_control(response, private=True)
