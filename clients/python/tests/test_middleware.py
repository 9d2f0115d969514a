import re
from collections.abc import Callable
from unittest import mock
from uuid import uuid4

import pytest
from django.conf import settings
from django.core.checks import run_checks
from django.core.exceptions import ImproperlyConfigured
from django.db import connection
from django.http import HttpRequest, HttpResponse, StreamingHttpResponse
from django.test import Client as Browser
from django.test import RequestFactory
from django.test.utils import CaptureQueriesContext, override_settings
from proxy import reserve_closed_port
from shop.cache_views import ProductPage
from shop.models import Product

from fencecache import Client, HistoryChangedError, Session
from fencecache.django import OwnEditsMiddleware, get_client


@pytest.fixture(name="path")
def create_product() -> str:
    """Returns the path of a product that the gateway serves."""
    product = Product.objects.create(slug=str(uuid4()), title="first", price=1)
    get_client().get_row(f"product_page:{product.pk}", max_staleness_ms=0)
    return f"/{product.pk}"


def read_in_middleware(get_response: Callable[[HttpRequest], HttpResponse]) -> Callable[[HttpRequest], HttpResponse]:
    return lambda request: get_client().get("shop_note:none") or get_response(request)


def test_sets_cookies_for_reader(path: str) -> None:
    response = Browser().get(path)
    assert ("fencecache_session" in response.cookies, response.get("Cache-Control")) == (True, "private")


def test_sets_no_cookie_before_first_write_with_writers_only(path: str) -> None:
    with override_settings(FENCECACHE=settings.FENCECACHE | {"COOKIE_MODE": "writers-only"}):
        browser = Browser()
        response = browser.get(path)
        assert (response.content, dict(response.cookies), response.get("Cache-Control")) == (b"first", {}, None)

        browser.post(f"{path}/rename/second")
        del browser.cookies["fencecache_writing"]
        assert "fencecache_session" in browser.get(path).cookies


@pytest.mark.parametrize("method, status, has_body", [
    ("GET", 200, True), ("HEAD", 200, False), ("GET", 204, False), ("GET", 304, False)])
def test_sets_cookies_only_for_stream_with_body(method: str, status: int, has_body: bool) -> None:
    response = OwnEditsMiddleware(lambda _: StreamingHttpResponse(status=status))(RequestFactory().generic(method, "/"))
    assert (bool(response.cookies), response.has_header("Cache-Control")) == (has_body, has_body)


def test_refuses_unknown_cookie_mode(path: str) -> None:
    with override_settings(FENCECACHE=settings.FENCECACHE | {"COOKIE_MODE": "writers"}):
        with pytest.raises(ImproperlyConfigured, match="COOKIE_MODE"):
            Browser().get(path)


def test_refuses_read_in_earlier_middleware(path: str) -> None:
    own_middleware, reader = settings.MIDDLEWARE[0], f"{__name__}.read_in_middleware"
    with override_settings(MIDDLEWARE=[reader, own_middleware]):
        assert "fencecache.W100" in [message.id for message in run_checks()]
        with pytest.raises(ImproperlyConfigured, match="start of MIDDLEWARE"):
            Browser().get(path)
    with override_settings(MIDDLEWARE=["django.middleware.common.CommonMiddleware", own_middleware, reader]):
        assert "fencecache.W100" not in [message.id for message in run_checks()]
        assert Browser().get(path).content == b"first"


def test_shows_own_edit_while_response_closes(path: str) -> None:
    titles = []
    close_response = HttpResponse.close

    def read_and_close(response: HttpResponse) -> None:
        titles.append(ProductPage.get(pk=path[1:]).title)
        close_response(response)

    with mock.patch.object(HttpResponse, "close", read_and_close):
        for index in range(10):
            Browser().get(f"{path}/rename/{index}")
    assert titles == [str(index) for index in range(10)]
    assert not isinstance(get_client(), Session)


def test_deletes_token_of_host_after_change_of_domain(path: str) -> None:
    with override_settings(SESSION_COOKIE_DOMAIN="shop.example"):
        response = Browser().get(path, HTTP_COOKIE="fencecache_session=a")
    cookies = [cookie for cookie in response.cookies.values() if cookie.key == "fencecache_session"]
    assert [(cookie["domain"], cookie["max-age"]) for cookie in cookies] == [("", 0), ("shop.example", "")]


@pytest.mark.parametrize("method", ["POST", "GET"])
def test_shows_own_edit_from_the_cache(path: str, method: str) -> None:
    browser = Browser()
    for index in range(30):
        browser.generic(method, f"{path}/rename/{index}")
        with CaptureQueriesContext(connection) as queries:
            assert browser.get(path).content.decode() == str(index)
        assert list(queries) == []
    names = {re.sub("_[0-9a-f]{12}$", "_MARKER", name) for name in browser.cookies}
    assert names == {"fencecache_commit", "fencecache_session", "fencecache_writing", "fencecache_MARKER"}


def test_shows_edit_inside_its_request_and_transaction(path: str) -> None:
    for index in range(10):
        assert Browser().post(f"{path}/rename-and-read/{index}").content.decode() == f"{index} {index}"


@pytest.mark.parametrize("route", ["stream", "nested"])
def test_shows_own_edit_outside_the_plain_view(path: str, route: str) -> None:
    browser = Browser()
    for index in range(10):
        browser.post(f"{path}/rename/{index}")
        assert browser.get(f"{path}/{route}").getvalue().decode() == str(index)


@pytest.mark.parametrize("method, route", [("GET", "rename-with-held-session"), ("POST", "rename-undetected")])
def test_shows_edit_after_earlier_read_of_request(path: str, method: str, route: str) -> None:
    for index in range(10):
        assert Browser().generic(method, f"{path}/{route}/{index}").content.decode() == str(index)


def test_replaces_forged_token(path: str) -> None:
    browser = Browser()
    browser.cookies["fencecache_session"] = "forged"
    assert browser.get(path).content == b"first"
    assert browser.cookies["fencecache_session"].value not in {"forged", ""}


def test_continues_session_after_history_change(path: str) -> None:
    browser, reader = Browser(), Browser()
    browser.cookies["fencecache_session"] = get_client().open_session().export_token()
    with mock.patch.object(Client, "_send_commands", side_effect=HistoryChangedError("HISTORYCHANGED")):
        assert (browser.get(path).status_code, reader.get(path).status_code) == (503, 503)
    assert (browser.cookies["fencecache_session"].value, dict(reader.cookies)) == ("none.", {})

    assert browser.get(path).content == b"first"
    assert browser.cookies["fencecache_session"].value != "none."


def test_discards_token_that_failed_in_first_chunk(path: str) -> None:
    browser = Browser()
    browser.get(path)
    with mock.patch.object(Client, "_send_commands", side_effect=HistoryChangedError("HISTORYCHANGED")):
        with pytest.raises(HistoryChangedError):
            browser.get(f"{path}/stream").getvalue()
        assert browser.get(f"{path}/stream").status_code == 503
    assert browser.cookies["fencecache_session"].value == "none."
    assert browser.get(f"{path}/stream").getvalue() == b"first"


def test_invites_no_retry_of_commit_that_ends_with_lost_commits() -> None:
    middleware = OwnEditsMiddleware(lambda _: HttpResponse())
    with mock.patch.object(Session, "_run_call", side_effect=HistoryChangedError("HISTORYCHANGED")):
        with pytest.raises(HistoryChangedError) as failure:
            get_client().open_session().delete("shop_note:none")
    assert middleware.process_exception(HttpRequest(), failure.value) is None


def test_writes_and_refuses_reads_without_the_cache(path: str) -> None:
    browser = Browser()
    with reserve_closed_port() as url, override_settings(FENCECACHE={"URL": url}):
        assert browser.post(f"{path}/rename/second").status_code == 200
        response = browser.get(path)
        assert (response.status_code, response["Retry-After"]) == (503, "1")
    assert browser.get(path).content == b"second"
