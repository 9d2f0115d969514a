import json
import os
import socket
import threading
import time
from datetime import date, datetime, timedelta, timezone
from pathlib import Path
from unittest import mock

import pytest
import redis
from proxy import reserve_closed_port, run_proxy
from shop.models import Note

from fencecache import (
    Client,
    ConflictError,
    Delete,
    IndeterminateError,
    InvalidTokenError,
    Put,
    RejectedError,
    UnavailableError,
    format_key,
)


def encode_note(text: str) -> str:
    return json.dumps({"text": text})


def test_spells_keys_as_the_database_does() -> None:
    instant = datetime(2026, 3, 1, 10, 30, 0, 250000, timezone(timedelta(hours=1)))
    assert format_key("slot", instant) == "slot:2026-03-01T09:30:00.25Z"
    assert format_key("slot", instant.replace(microsecond=0)) == "slot:2026-03-01T09:30:00Z"
    assert format_key("slug", "a:b%") == "slug:a:b%"
    assert format_key("rate", "a:b%", date(2026, 3, 1), True, 7) == "rate:a%3Ab%25:2026-03-01:true:7"
    with pytest.raises(ValueError, match="time zone"):
        format_key("slot", instant.replace(tzinfo=None))


def test_commits_and_reads(client: Client) -> None:
    version = client.put("shop_note:a", encode_note("é"))
    assert client.get_json("shop_note:a") == {"id": "a", "text": "é"}
    assert client.get_row("shop_note:a", primary=True).version == version

    with pytest.raises(ConflictError):
        client.commit([Put("shop_note:b", encode_note("b")), Delete("shop_note:a", if_version=version + 1)])
    assert client.get("shop_note:b") is None

    client.delete("shop_note:a", if_version=version)
    assert client.get_row("shop_note:a", max_staleness_ms=0).version == 0


def test_reads_more_keys_than_one_command_takes(client: Client) -> None:
    keys = [f"shop_note:many{index}" for index in range(2100)]
    client.commit([Put(key, encode_note(key)) for key in keys[::100]])
    for reader in client, client.open_session():
        assert [note["text"] for note in reader.get_many_json(keys).values()] == keys[::100]


def test_accepts_unix_url(tmp_path: Path) -> None:
    with pytest.raises(UnavailableError):
        Client.from_url(f"unix://{tmp_path}/resp.sock").get("shop_note:a")


def test_discards_reply_of_interrupted_read(client: Client) -> None:
    """A timeout of gevent interrupts a read in this way."""
    client.commit([Put(f"shop_note:{text}", encode_note(text)) for text in ("first", "second")])
    receive = socket.socket.recv

    def interrupt_blocking_call(connection: socket.socket, size: int) -> bytes:
        if threading.current_thread() is threading.main_thread() and connection.gettimeout():
            raise KeyboardInterrupt
        return receive(connection, size)

    def delay_first_read(request: bytes) -> bool:
        time.sleep(0.2 if b"shop_note:first" in request else 0)
        return False

    with run_proxy(delay_first_read) as url:
        reader = Client.from_url(url, os.environ["CREDENTIAL_FILE"])
        reader.get("shop_note:second")
        with mock.patch.object(socket.socket, "recv", interrupt_blocking_call), pytest.raises(KeyboardInterrupt):
            reader.get("shop_note:first")
        assert reader.get_json("shop_note:second")["text"] == "second"


def test_discards_replies_after_interruption_between_them(client: Client) -> None:
    """The signal of a task's time limit can do that."""
    client.put("shop_note:next", encode_note("next"))
    reader = Client.from_url(os.environ["GATEWAY_URL"], os.environ["CREDENTIAL_FILE"])
    reader.open_session().get("shop_note:next")
    with mock.patch.object(redis.Connection, "read_response", side_effect=TimeoutError), pytest.raises(TimeoutError):
        reader.open_session().get("shop_note:absent")
    # As if the replies had not arrived yet. redis-py 8 does not look for them at all.
    with mock.patch.object(redis.Connection, "can_read", return_value=False):
        assert reader.open_session().get_json("shop_note:next")["text"] == "next"


def test_raises_typed_errors(client: Client) -> None:
    with pytest.raises(RejectedError, match="installed forms"):
        client.get_many(["shop_note:a", "unknown:1"])
    with pytest.raises(InvalidTokenError):
        client.open_session("forged").get("shop_note:a")
    with pytest.raises(RejectedError):
        Client.from_url(os.environ["GATEWAY_URL"], password="wrong").get("shop_note:a")
    with reserve_closed_port() as url, pytest.raises(UnavailableError):
        Client.from_url(url, commit_timeout_s=0.3).put("shop_note:a", encode_note("a"))


def test_exported_token_covers_sql_commit(client: Client) -> None:
    token = None
    for index in range(30):
        client.get("shop_note:sql")
        Note(id="sql", text=str(index)).save()
        writer = client.open_session(token)
        writer.record_database_commit()
        token = writer.export_token()
        client.close()
        assert client.open_session(token).get_json("shop_note:sql")["text"] == str(index)


def test_export_does_not_hide_invalid_token(client: Client) -> None:
    session = client.open_session("forged")
    session.record_database_commit()
    with pytest.raises(InvalidTokenError):
        session.export_token()
    session.discard_token()
    assert session.export_token() != "forged"


def test_resent_commit_does_not_revert_later_edit(client: Client) -> None:
    commit_requests = []

    def cut_first_commits(request: bytes) -> bool:
        if b"DB.COMMIT" not in request:
            return False
        commit_requests.append(request)
        if len(commit_requests) == 2:
            Note(id="resent", text="later").save()
        return len(commit_requests) <= 3

    with run_proxy(cut_first_commits) as url:
        Client.from_url(url, os.environ["CREDENTIAL_FILE"], 60).open_session().put("shop_note:resent", encode_note("a"))
    assert len(commit_requests) == 4
    assert Note.objects.get(id="resent").text == "later"


def test_continues_commit_with_unknown_outcome(client: Client) -> None:
    writes = [Put("shop_note:unknown", encode_note("a"), if_version=0)]
    with run_proxy(lambda request: b"DB.COMMIT" in request) as url, pytest.raises(IndeterminateError) as failure:
        Client.from_url(url, os.environ["CREDENTIAL_FILE"], commit_timeout_s=0.5).commit(writes)
    assert client.commit(writes, permit=failure.value.permit) == [client.get_row("shop_note:unknown").version]
