"""Reads that follow a write in a job. Each test repeats it, because an invalidation can arrive in time by chance."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from contextvars import copy_context
from typing import Any
from unittest import mock
from uuid import uuid4

import pytest
from asgiref.sync import sync_to_async
from django.db import connection, connections, transaction
from django.test.utils import CaptureQueriesContext
from shop.models import Note

from fencecache import Client
from fencecache.django import get_client, open_scope
from fencecache.django.scope import UnscopedClient, record_database_read

TEXTS = [str(index) for index in range(10)]
UPDATE = "UPDATE shop_note SET text = %s WHERE id = %s"


@pytest.fixture(name="note_id")
def create_note() -> str:
    with connection.cursor() as cursor:
        cursor.execute("""
            CREATE OR REPLACE FUNCTION update_note(text, text) RETURNS void LANGUAGE sql
                AS 'UPDATE shop_note SET text = $1 WHERE id = $2'""")
    return str(Note.objects.create(id=str(uuid4()), text="first").id)


def read_text(note_id: str) -> str | None:
    note = get_client().get_json(f"shop_note:{note_id}")
    return note and note["text"]


def update_note(note_id: str, text: str) -> None:
    Note.objects.filter(id=note_id).update(text=text)


def run_in_thread(function: Callable[..., Any], *arguments: Any) -> Any:
    with ThreadPoolExecutor(1) as executor:
        result = executor.submit(function, *arguments)
        executor.submit(connections.close_all)
        return result.result()


@pytest.mark.parametrize("write", [
    lambda cursor, values: cursor.callproc("update_note", values),
    lambda cursor, values: cursor.execute(f"SET lock_timeout = 0; {UPDATE}", values),
    lambda cursor, values: cursor.executemany(UPDATE, [values]),
], ids=["callproc", "compound", "executemany"])
def test_observes_write(note_id: str, write: Callable[[Any, list[str]], None]) -> None:
    for text in TEXTS:
        with open_scope(), connection.cursor() as cursor:
            read_text(note_id)
            write(cursor, [text, note_id])
            assert read_text(note_id) == text


@pytest.mark.parametrize("is_debugging", [False, True])
def test_observes_copy(is_debugging: bool) -> None:
    for text in TEXTS:
        note_id = str(uuid4())
        with open_scope(), mock.patch.object(connection, "force_debug_cursor", is_debugging):
            with connection.cursor() as cursor, cursor.copy("COPY shop_note (id, text) FROM STDIN") as copy:
                read_text(note_id)
                copy.write_row([note_id, text])
            assert read_text(note_id) == text


def test_counts_no_query_as_write(note_id: str) -> None:
    with open_scope() as scope, CaptureQueriesContext(connection) as queries, connection.cursor() as cursor:
        Note.objects.filter(id=note_id, text="a; b").count()
        cursor.execute("SELECT 1;")
    assert (scope.has_written, len(queries)) == (False, 2)


def test_observes_write_that_is_recorded_inside_transaction(note_id: str) -> None:
    for text in TEXTS:
        with open_scope() as scope:
            with transaction.atomic():
                connection.connection.execute(UPDATE, [text, note_id])
                scope.record_write()
                assert scope.has_uncommitted_write()
                read_text(note_id)
            assert read_text(note_id) == text


def test_observes_write_in_coroutine(note_id: str) -> None:
    async def update_and_read(text: str) -> str | None:
        with open_scope():
            await sync_to_async(read_text)(note_id)
            await Note.objects.filter(id=note_id).aupdate(text=text)
            return await sync_to_async(read_text)(note_id)

    assert [asyncio.run(update_and_read(text)) for text in TEXTS] == TEXTS


def test_observes_write_on_another_thread(note_id: str) -> None:
    for text in TEXTS:
        with open_scope():
            read_text(note_id)
            run_in_thread(update_note, note_id, text)
            assert read_text(note_id) == text


@pytest.mark.parametrize("write", [
    update_note, lambda note_id, text: get_client().put(f"shop_note:{note_id}", f'{{"text": "{text}"}}'),
], ids=["sql", "commit"])
def test_observes_write_in_scope_of_another_thread(note_id: str, write: Callable[[str, str], None]) -> None:
    for text in TEXTS:
        with open_scope() as scope:
            read_text(note_id)
            run_in_thread(open_scope()(write), note_id, text)
            assert (read_text(note_id), scope.has_written) == (text, True)


def test_ignores_write_of_earlier_scope(note_id: str) -> None:
    with open_scope(), ExitStack() as stack, ThreadPoolExecutor(1) as executor:
        later_scope = executor.submit(stack.enter_context, open_scope()).result()
        update_note(note_id, "second")
        executor.submit(stack.close).result()
    assert not later_scope.has_written


def test_shows_write_on_another_thread(note_id: str) -> None:
    for text in TEXTS:
        with open_scope():
            read_text(note_id)
            update_note(note_id, text)
            assert run_in_thread(read_text, note_id) == text


def test_observes_commit_after_read_on_thread_of_same_scope(note_id: str) -> None:
    for text in TEXTS:
        with open_scope():
            with transaction.atomic():
                update_note(note_id, text)
                run_in_thread(copy_context().run, read_text, note_id)
            assert read_text(note_id) == text


def test_probes_outside_scope_after_read_of_database(note_id: str) -> None:
    with mock.patch.object(UnscopedClient, "probes_until_s", 0.0), mock.patch("fencecache.django.scope.time") as clock:
        clock.monotonic.return_value = 1.0
        for text in TEXTS:
            read_text(note_id)
            update_note(note_id, text)
            record_database_read()
            assert read_text(note_id) == text


def test_exports_token_of_transaction_that_has_read(client: Client, note_id: str) -> None:
    for text in TEXTS:
        with open_scope():
            with transaction.atomic():
                update_note(note_id, text)
                read_text(note_id)
            token = get_client().export_token()
        assert client.open_session(token).get_json(f"shop_note:{note_id}")["text"] == text
