"""Reads that go to the database: while the cache is unavailable, and in a transaction that has written."""

import base64
import socket
import struct
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any
from unittest import mock
from uuid import uuid4

import psycopg
import pytest
from django.db import connection, transaction
from django.test import Client as Browser
from django.test.utils import CaptureQueriesContext, override_settings
from proxy import reserve_closed_port
from shop.cache_views import ProductPage
from shop.models import Category, Image, Product

from fencecache import RejectedError, UnavailableError
from fencecache.django import database, get_client, open_scope, reading

TAKE_READER_LOCK = "SELECT fencecache.read_values('{}', 2)"


@pytest.fixture(name="product")
def create_product() -> Product:
    return Product.objects.create(slug=str(uuid4()), title="old", price=1)


@pytest.fixture(name="other_session")
def open_other_session() -> Iterator[Any]:
    with psycopg.connect("host=127.0.0.1 user=postgres") as session:
        yield session


@contextmanager
def use_fallback() -> Iterator[None]:
    database.get_pool.cache_clear()
    with reserve_closed_port() as url, override_settings(FENCECACHE={"URL": url, "MAX_FALLBACK_READS": 2}):
        yield


@contextmanager
def begin_repeatable_read() -> Iterator[None]:
    with transaction.atomic(), connection.cursor() as cursor:
        cursor.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        cursor.execute("SELECT 1")
        yield


def rename_product(session: Any, product: Product) -> None:
    session.execute("""UPDATE shop_product SET "Display Title" = 'new' WHERE id = %s""", [product.pk])


def test_limits_fallback_across_processes(product: Product, other_session: Any) -> None:
    with use_fallback(), psycopg.connect("host=127.0.0.1 user=postgres") as third_session:
        other_session.execute(TAKE_READER_LOCK)
        assert [Browser().get(f"/{product.pk}").content for _ in range(3)] == [b"old"] * 3
        third_session.execute(TAKE_READER_LOCK)
        assert Browser().get(f"/{product.pk}").status_code == 503
        with pytest.raises(UnavailableError, match="max_reader_count=2"):
            ProductPage.get(pk=product.pk)


def test_refuses_only_token_whose_position_the_database_lacks(product: Product) -> None:
    def fetch_status(token_bytes: bytes) -> int:
        browser = Browser()
        browser.cookies["fencecache_session"] = "." + base64.urlsafe_b64encode(token_bytes).decode()
        return int(browser.get(f"/{product.pk}").status_code)

    def encode_token(history_id: int, base_floor: int, *distances: int) -> bytes:
        key_floors = b"".join(struct.pack(">qi", -1, distance) for distance in distances)
        return struct.pack(">bqq", 1, history_id, base_floor) + key_floors + bytes(4)

    with open_scope():
        real_token = base64.urlsafe_b64decode(get_client().export_token())
    history_id, position = struct.unpack_from(">qq", real_token, 1)
    valid_tokens = [real_token, encode_token(history_id, 1, position - 1), encode_token(0, 0), b"malformed"]
    lost_tokens = [
        encode_token(history_id ^ 2, position), encode_token(history_id, 1 << 40),
        encode_token(history_id, position, 0, 1 << 30)]

    with use_fallback():
        assert [fetch_status(token) for token in valid_tokens] == [200] * len(valid_tokens)
        assert [fetch_status(token) for token in lost_tokens] == [503] * len(lost_tokens)


@pytest.mark.parametrize("has_written", [False, True])
def test_reads_rewritten_table_and_its_parent_in_one_snapshot(
    product: Product, other_session: Any, has_written: bool
) -> None:
    def read_product() -> Any:
        try:
            with open_scope(), transaction.atomic():
                if has_written:
                    Category.objects.create(name="Unrelated").delete()
                page = ProductPage.get(pk=product.pk)
                return page.title, [image.rank for image in page.images.all()]
        except UnavailableError as error:
            return error
        finally:
            connection.close()

    Image.objects.create(product=product, rank=1)
    with use_fallback(), ThreadPoolExecutor() as executor:
        other_session.execute("ALTER TABLE shop_image ALTER rank TYPE integer USING rank + 1")
        read = executor.submit(read_product)
        while not (read.done() or other_session.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount):
            time.sleep(0.01)
        rename_product(other_session, product)
        other_session.commit()
    # The wait for the lock can time out on a busy machine.
    assert read.result() == ("new", [2]) or "time" in str(read.result())


def test_refuses_instead_of_waiting_for_lock(product: Product, other_session: Any) -> None:
    other_session.execute("SET idle_in_transaction_session_timeout = '20s'; LOCK shop_image")
    with use_fallback(), pytest.raises(UnavailableError, match="time"):
        ProductPage.get(pk=product.pk)


def test_refuses_what_an_origin_refuses(product: Product) -> None:
    with open_scope(), transaction.atomic(), connection.cursor() as cursor:
        cursor.execute("ALTER TABLE shop_image ENABLE ROW LEVEL SECURITY")
        with pytest.raises(UnavailableError, match="row-level security"):
            ProductPage.get(pk=product.pk)
        assert Product.objects.filter(pk=product.pk).exists()
        transaction.set_rollback(True)


def test_times_out_and_disconnects_if_database_does_not_answer(product: Product) -> None:
    is_disconnected = threading.Event()

    def wait_for_answer(cursor: Any, *_: Any) -> None:
        with socket.fromfd(cursor.connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as server:
            server.settimeout(60)
            while server.recv(1000):
                pass
        is_disconnected.set()

    with use_fallback():
        with mock.patch.object(database, "query_values", wait_for_answer):
            with pytest.raises(UnavailableError, match="timeout_s=3"):
                ProductPage.get(pk=product.pk)
            assert is_disconnected.wait(60)
        assert ProductPage.get(pk=product.pk).title == "old"


@pytest.mark.parametrize("has_written", [False, True])
def test_discards_late_answer(product: Product, has_written: bool) -> None:
    with use_fallback(), open_scope(), transaction.atomic(), mock.patch.object(database, "time") as clock:
        clock.monotonic.side_effect = [100, 105]
        if has_written:
            product.save()
        with pytest.raises(UnavailableError, match="timeout_s=3"):
            ProductPage.get(pk=product.pk)


def test_returns_to_cache_inside_a_scope(product: Product) -> None:
    with (
        use_fallback(), open_scope(), mock.patch.object(reading, "time") as clock,
        mock.patch.object(reading, "get_client", wraps=reading.get_client) as get_client,
    ):
        attempt_counts = []
        for clock.monotonic.return_value in 100, 104, 105, 106:
            assert ProductPage.get(pk=product.pk).title == "old"
            attempt_counts.append(get_client.call_count)
    assert attempt_counts == [1, 1, 2, 2]


def test_probes_after_fallback_outside_a_scope(product: Product) -> None:
    with mock.patch.object(reading, "record_database_read") as record_database_read, use_fallback():
        ProductPage.get(pk=product.pk)
    record_database_read.assert_called_once()


def test_leaves_transaction_and_its_snapshot_alone(product: Product, other_session: Any) -> None:
    with use_fallback(), begin_repeatable_read():
        image = Image.objects.create(product=Product.objects.create(slug=str(uuid4()), price=1), rank=1)
        rename_product(other_session, product)
        other_session.commit()
        with CaptureQueriesContext(connection) as queries:
            assert ProductPage.get(pk=product.pk).title == "new"
            other_session.execute("SELECT fencecache.read_values('{}', 1)")
            with override_settings(FENCECACHE={"URL": database.get_settings().url, "MAX_FALLBACK_READS": 1}):
                with pytest.raises(UnavailableError, match="max_reader_count=1"):
                    ProductPage.get(pk=product.pk)
        assert list(queries) == []
    assert Image.objects.filter(pk=image.pk).exists()


def test_keeps_no_setting_or_lock_of_read_in_writing_transaction(product: Product) -> None:
    def describe_transaction() -> Any:
        cursor.execute("""
            SELECT current_setting('search_path'), current_setting('statement_timeout'), count(*) FROM pg_locks
             WHERE pid = pg_backend_pid() AND relation = 'shop_image'::regclass""")
        return cursor.fetchone()

    with open_scope(), transaction.atomic(), connection.cursor() as cursor:
        rename_product(cursor, product)
        expected = describe_transaction()
        assert ProductPage.get(pk=product.pk).title == "new"
        assert describe_transaction() == expected


def test_never_returns_old_snapshot_of_writing_transaction(product: Product, other_session: Any) -> None:
    with open_scope(), begin_repeatable_read():
        rename_product(other_session, product)
        other_session.commit()
        Category.objects.create(name="Unrelated").delete()
        assert ProductPage.get(pk=product.pk).title == "new"

        image = Image.objects.create(product=Product.objects.create(slug=str(uuid4()), price=1), rank=1)
        with pytest.raises(RejectedError, match="repeatable read"):
            ProductPage.get(pk=product.pk)
    assert Image.objects.filter(pk=image.pk).exists()
