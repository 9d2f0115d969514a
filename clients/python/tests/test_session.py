"""The age of answers, and lost commits. The tests alter the gateway's replies and the client's clock."""

import json
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any
from unittest import mock

import pytest
from shop.models import Note

from fencecache import Client, HistoryChangedError, IndeterminateError, UnavailableError

VALUE = json.dumps({"text": "a"})
ReplyFilter = Callable[[list[Any], list[Any]], list[Any]]


@contextmanager
def filter_replies(client: Client, reply_filter: ReplyFilter) -> Iterator[None]:
    send_commands = client._send_commands
    with mock.patch.object(client, "_send_commands", lambda commands: reply_filter(commands, send_commands(commands))):
        yield


@pytest.fixture(name="delays_s")
def patch_clock() -> Iterator[list[float]]:
    """The clock advances only by the delays that a test appends."""
    delays_s: list[float] = []
    with mock.patch("fencecache.freshness.time") as clock, mock.patch("fencecache.client.time", clock):
        clock.monotonic = lambda: sum(delays_s)
        clock.sleep = delays_s.append
        yield delays_s


@pytest.mark.parametrize("has_session", [False, True])
@pytest.mark.parametrize("key_count", [1, 2, 1001])
def test_repeats_delayed_read(client: Client, delays_s: list[float], has_session: bool, key_count: int) -> None:
    keys = ["shop_note:aged", *(f"shop_note:absent{index}" for index in range(1, key_count))]
    client.put(keys[0], json.dumps({"text": "old"}))
    reader = client.open_session() if has_session else Client(client._connection)

    def delay_first_reply(_: list[Any], replies: list[Any]) -> list[Any]:
        if not delays_s:
            client.put(keys[0], json.dumps({"text": "new"}))
            delays_s.append(5)
        return replies

    with filter_replies(reader, delay_first_reply):
        assert reader.get_many_json(keys)[keys[0]]["text"] == "new"


def test_repeats_only_reads_whose_age_and_delay_exceed_the_bound(client: Client, delays_s: list[float]) -> None:
    session = client.open_session()
    sent_keys = []

    def set_ages(commands: list[Any], replies: list[Any]) -> list[Any]:
        sent_keys.append([command[1] for command in commands[:-1]])
        for reply, age_ms in zip(replies[:-1], [100, 4000]):
            reply[2] = age_ms
        delays_s.append(1)
        return replies

    with filter_replies(session, set_ages):
        session.get_many(["shop_note:recent", "shop_note:aged"])
    assert sent_keys == [["shop_note:recent", "shop_note:aged"], ["shop_note:aged"]]


def test_refuses_read_whose_replies_always_expire(client: Client, delays_s: list[float]) -> None:
    with filter_replies(client, lambda _, replies: delays_s.append(5) or replies), pytest.raises(UnavailableError):
        client.get_row("shop_note:aged")


@pytest.mark.parametrize("error", [HistoryChangedError("HISTORYCHANGED"), UnavailableError("UNAVAILABLE")])
def test_repeats_commit_until_it_has_the_token(client: Client, error: Exception) -> None:
    session = client.open_session()
    errors = [error]

    def fail_first_token(commands: list[Any], replies: list[Any]) -> list[Any]:
        return [*replies[:-1], errors.pop()] if errors and commands[-1] == ["DB.TOKEN"] else replies

    Note.objects.filter(id="token").delete()
    with filter_replies(session, fail_first_token):
        version = session.put("shop_note:token", VALUE, if_version=0)
    assert session.latest_token is not None
    assert session.get_row("shop_note:token").version == version


@pytest.mark.parametrize("error, expected_type", [
    (HistoryChangedError("HISTORYCHANGED"), HistoryChangedError),
    (UnavailableError("UNAVAILABLE"), IndeterminateError),
])
def test_confirms_no_commit_without_its_token(
    client: Client, delays_s: list[float], error: Exception, expected_type: type[Exception]
) -> None:
    session = client.open_session()

    def fail_token(commands: list[Any], replies: list[Any]) -> list[Any]:
        if commands[-1] != ["DB.TOKEN"]:
            return replies
        delays_s.append(10)
        return [*replies[:-1], error]

    with filter_replies(session, fail_token), pytest.raises(expected_type) as failure:
        session.put("shop_note:unconfirmed", VALUE)
    assert failure.value.permit is not None


def test_ignores_loss_that_only_the_connection_reports(client: Client) -> None:
    client.put("shop_note:kept", VALUE)
    session = client.open_session(client.open_session().export_token())

    # Each pooled connection fails its first command.
    with filter_replies(session, lambda _, replies: [HistoryChangedError("HISTORYCHANGED"), *replies[1:]]):
        assert session.get_json("shop_note:kept")["text"] == "a"
