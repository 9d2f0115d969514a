"""Pipelines on redis-py's pooled connections.

An exception can interrupt a call anywhere, as from a signal handler. redis-py's own calls then return the connection to
its pool with replies unread, and the next call gets them. So any exception closes the connection here.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import redis

from .errors import translate_error
from .writes import Command

# The name of a command was required at first, and is deprecated since.
GET_CONNECTION_ARGUMENTS = ["GET"] if redis.VERSION < (5, 3) else []


@contextmanager
def disconnect_on_error(connection: Any) -> Iterator[None]:
    try:
        yield
    except BaseException:
        connection.disconnect()
        raise


def run_handshake(connection: Any) -> None:
    with disconnect_on_error(connection):
        connection.on_connect()


def send_commands(pool: Any, commands: list[Command]) -> list[Any]:
    """Sends the commands on one connection, and returns a reply or a FenceCacheError for each."""
    try:
        connection = pool.get_connection(*GET_CONNECTION_ARGUMENTS)
        try:
            with disconnect_on_error(connection):
                return list(connection.retry.call_with_retry(
                    lambda: run_pipeline(connection, commands), lambda _: connection.disconnect()))
        finally:
            pool.release(connection)
    except redis.DataError as error:
        raise TypeError(str(error)) from error
    except redis.RedisError as error:
        raise translate_error(error) from error


def run_pipeline(connection: Any, commands: list[Command]) -> list[Any]:
    connection.send_packed_command(connection.pack_commands(commands))
    return [read_reply(connection) for _ in commands]


def read_reply(connection: Any) -> Any:
    try:
        return connection.read_response()
    except redis.ResponseError as error:
        return translate_error(error)
