"""A scope reads what it has written through another alias of the same database."""

from collections.abc import Iterator
from unittest import mock
from uuid import uuid4

import pytest
from django.db import connections, transaction
from shop.models import Note

from fencecache.django import get_client, open_scope


@pytest.fixture(name="note_id")
def create_note_and_alias() -> Iterator[str]:
    with mock.patch.dict(connections.settings, writer=dict(connections.settings["default"])):
        yield Note.objects.create(id=str(uuid4()), text="first").id
        connections["writer"].close()
        del connections["writer"]


@pytest.mark.parametrize("is_atomic", [False, True])
def test_reads_write_through_second_alias(note_id: str, is_atomic: bool) -> None:
    key = f"shop_note:{note_id}"
    notes = Note.objects.using("writer").filter(id=note_id)
    for text in map(str, range(10)):
        with open_scope() as scope:
            get_client().get(key)
            if is_atomic:
                with transaction.atomic("writer"):
                    notes.update(text=text)
                    assert not scope.has_uncommitted_write()
                    get_client().get(key)
            else:
                notes.update(text=text)
            assert scope.has_written
            assert get_client().get_json(key)["text"] == text
