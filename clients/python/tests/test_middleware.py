from unittest import mock
from uuid import uuid4

import pytest
from django.db import connection
from django.test import Client as Browser
from django.test.utils import CaptureQueriesContext, override_settings
from proxy import reserve_closed_port
from shop.models import Product

from fencecache import Client, HistoryChangedError
from fencecache.django import get_client


@pytest.fixture(name="path")
def create_product() -> str:
    """Returns the path of a product that the gateway serves."""
    product = Product.objects.create(slug=str(uuid4()), title="first", price=1)
    get_client().get_row(f"product_page:{product.pk}", max_staleness_ms=0)
    return f"/{product.pk}"


def test_sets_no_cookie_for_reader(path: str) -> None:
    response = Browser().get(path)
    assert (response.content, dict(response.cookies), response.get("Cache-Control")) == (b"first", {}, None)


@pytest.mark.parametrize("method", ["POST", "GET"])
def test_shows_own_edit_from_the_cache(path: str, method: str) -> None:
    browser = Browser()
    for index in range(30):
        browser.generic(method, f"{path}/rename/{index}")
        with CaptureQueriesContext(connection) as queries:
            assert browser.get(path).content.decode() == str(index)
        assert list(queries) == []
    assert set(browser.cookies) == {"fencecache_session", "fencecache_writing"}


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
    assert (browser.cookies["fencecache_session"].value, dict(reader.cookies)) == ("", {})

    assert browser.get(path).content == b"first"
    assert browser.cookies["fencecache_session"].value


def test_writes_and_refuses_reads_without_the_cache(path: str) -> None:
    browser = Browser()
    with reserve_closed_port() as url, override_settings(FENCECACHE={"URL": url}):
        assert browser.post(f"{path}/rename/second").status_code == 200
        response = browser.get(path)
        assert (response.status_code, response["Retry-After"]) == (503, "1")
    assert browser.get(path).content == b"second"
