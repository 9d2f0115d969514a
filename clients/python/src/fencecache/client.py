"""Reads, commits and sessions over redis-py."""

import json
import ssl
import threading
import time
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from decimal import Decimal
from os import PathLike
from pathlib import Path
from typing import Any, cast
from urllib.parse import urlsplit

import redis
from redis.backoff import NoBackoff
from redis.connection import parse_url
from redis.retry import Retry

from .errors import FenceCacheError, HistoryChangedError, IndeterminateError, OverloadedError, UnavailableError
from .freshness import is_fresh, read_fresh_replies
from .transport import run_handshake, send_commands
from .writes import Command, Delete, Put, list_arguments

MAX_READ_KEY_COUNT = 1000
# The gateway answers or refuses within 3 s.
SOCKET_TIMEOUT_S = 4.0
CONNECT_TIMEOUT_S = 1.0
RESEND_DELAY_S = 0.1
_JSON_DECODER = json.JSONDecoder(parse_float=Decimal)


@dataclass(frozen=True)
class Row:
    """An answer. An absent row has the value None and the version 0."""

    value: bytes | None
    version: int
    age_ms: int


def parse_json(value: bytes | None) -> Any:
    return None if value is None else _JSON_DECODER.decode(value.decode())


class Client:
    """Calls a gateway in the gateway's own session. It may be shared by threads, and survives a fork."""

    def __init__(
        self, connection: redis.Redis, commit_timeout_s: float = 10, session_connection: redis.Redis | None = None
    ) -> None:
        """Sessions discard a connection's report of lost commits, so `session_connection` should be another pool."""
        if connection.get_encoder().decode_responses:
            raise ValueError("connection must have decode_responses=False, because values are bytes")
        self._connection = connection
        self._session_connection = session_connection or connection
        self._commit_timeout_s = commit_timeout_s

    @staticmethod
    def from_url(
        url: str, credential_file: str | PathLike[str] | None = None, commit_timeout_s: float = 10, **options: Any
    ) -> "Client":
        """Connects on first use to a `redis://`, `rediss://` or `unix://` URL. `options` go to redis-py."""
        defaults: dict[str, Any] = {
            "socket_timeout": SOCKET_TIMEOUT_S,
            "socket_connect_timeout": CONNECT_TIMEOUT_S,
            # Replaces a pooled connection that a restarted gateway has closed.
            "retry": Retry(NoBackoff(), 1, supported_errors=(redis.ConnectionError,)),
            "retry_on_error": [redis.ConnectionError],
            "redis_connect_func": run_handshake,
        }
        if urlsplit(url).scheme == "rediss":
            # Before version 6, redis-py accepts a certificate for any host, also from the system's authorities.
            certificate_mode = (options | parse_url(url)).get("ssl_cert_reqs", "required")
            defaults["ssl_check_hostname"] = certificate_mode not in (None, "none", ssl.CERT_NONE)
        if credential_file is not None:
            defaults["password"] = Path(credential_file).read_text(encoding="utf-8-sig").strip()
        connection, session_connection = (redis.Redis.from_url(url, **defaults | options) for _ in range(2))
        return Client(connection, commit_timeout_s, session_connection)

    def open_session(self, token: str | None = None) -> "Session":
        """Continues the session of `token`, or begins one. It makes no call."""
        return Session(self._session_connection, self._commit_timeout_s, token)

    def get(self, key: str) -> bytes | None:
        """Returns the row's value, or None if there is no such row."""
        return self._read_values([key])[0]

    def get_many(self, keys: Iterable[str]) -> dict[str, bytes]:
        """Returns the rows that exist, in the order of `keys`, after one round trip. It fails if any key fails."""
        if isinstance(keys, str):
            raise TypeError(f"keys={keys!r} must be a collection of keys")
        distinct_keys = list(dict.fromkeys(keys))
        values = self._read_values(distinct_keys) if distinct_keys else []
        return {key: value for key, value in zip(distinct_keys, values) if value is not None}

    def get_json(self, key: str) -> Any:
        """Like `get`, with the value parsed. A number with a fraction becomes a Decimal."""
        return parse_json(self.get(key))

    def get_many_json(self, keys: Iterable[str]) -> dict[str, Any]:
        return {key: parse_json(value) for key, value in self.get_many(keys).items()}

    def get_row(self, key: str, *, max_staleness_ms: int | None = None, primary: bool = False) -> Row:
        command: Command = ["DB.GET", key]
        if max_staleness_ms is not None:
            command += ["MAXSTALE", max_staleness_ms]
        if primary:
            command.append("PRIMARY")
        return Row(*self._read_rows([command])[0][:3])

    def put(self, key: str, value: str | bytes, *, if_version: int | None = None) -> int:
        """Commits a value and returns its version."""
        return self.commit([Put(key, value, if_version)])[0]

    def delete(self, key: str, *, if_version: int | None = None) -> int:
        return self.commit([Delete(key, if_version)])[0]

    def commit(self, writes: Sequence[Put | Delete], *, permit: str | None = None) -> list[int]:
        """Commits all writes or none, and returns their versions.

        It draws a permit, and resends the writes under it for up to `commit_timeout_s`. Pass the `permit` of an
        IndeterminateError to continue that commit.
        """
        arguments = [argument for write in writes for argument in list_arguments(write)]
        deadline = time.monotonic() + self._commit_timeout_s
        while True:
            try:
                permit = permit or self._run_commands([["DB.PERMIT"]])[0].decode()
                return self._run_commit(["DB.COMMIT", permit, *arguments])
            except HistoryChangedError as error:
                error.permit = permit
                raise
            except (IndeterminateError, OverloadedError, UnavailableError) as error:
                delay_s = error.retry_after_s if isinstance(error, OverloadedError) else RESEND_DELAY_S
                if time.monotonic() + delay_s < deadline:
                    time.sleep(delay_s)
                    continue
                # A refusal can be that of a copy which redis-py has resent after the first one committed.
                if permit is None:
                    raise
                unknown_outcome = IndeterminateError(f"the outcome of permit={permit} is unknown: {error}")
                unknown_outcome.permit = permit
                raise unknown_outcome from error

    def close(self) -> None:
        """Closes the connections, including those of the client's sessions."""
        self._connection.connection_pool.disconnect()
        self._session_connection.connection_pool.disconnect()

    def _read_values(self, keys: list[str]) -> list[bytes | None]:
        starts = range(0, len(keys), MAX_READ_KEY_COUNT)
        sent_at_s = time.monotonic()
        replies = self._run_reads([["MGET", *keys[start:start + MAX_READ_KEY_COUNT]] for start in starts])
        if is_fresh(sent_at_s):
            return [value for reply in replies for value in reply]
        # MGET is cheaper, but reports no age.
        return self._read_values_with_ages(keys)

    def _read_values_with_ages(self, keys: list[str]) -> list[bytes | None]:
        return [reply[0] for reply in self._read_rows([["DB.GET", key] for key in keys])]

    def _read_rows(self, commands: list[Command]) -> list[Any]:
        return read_fresh_replies(self._run_reads, commands)

    def _run_reads(self, commands: list[Command]) -> list[Any]:
        return self._run_commands(commands)

    def _run_commit(self, command: Command) -> list[int]:
        return list(self._run_commands([command])[0])

    def _run_commands(self, commands: list[Command]) -> list[Any]:
        return check_replies(self._send_commands(commands))

    def _send_commands(self, commands: list[Command]) -> list[Any]:
        return send_commands(self._connection.connection_pool, commands)


class Session(Client):
    """Reads its own writes and never goes backward, through any gateway. Its calls run one at a time."""

    def __init__(self, connection: redis.Redis, commit_timeout_s: float, token: str | None) -> None:
        super().__init__(connection, commit_timeout_s)
        self._lock = threading.RLock()
        self._token = token
        # They differ while the session may have made a commit that its token does not cover.
        self._recorded_commit = self._observed_commit = object()

    @property
    def latest_token(self) -> str | None:
        """The token of the last successful call. Unlike `export_token`, it may lack a later commit."""
        return self._token

    @property
    def has_unobserved_commits(self) -> bool:
        """Whether the next read probes the primary. If not, `latest_token` covers every recorded commit."""
        return self._recorded_commit is not self._observed_commit

    def record_database_commit(self) -> None:
        """Makes the session's later reads reflect a completed commit in plain SQL. It makes and awaits no call."""
        self._recorded_commit = object()

    def export_token(self) -> str:
        """Returns a token for all that the session has written, recorded and read."""
        with self._lock:
            if self._token is None:
                self.record_database_commit()
            self._run_reads([])
            return cast(str, self._token)

    def discard_token(self) -> None:
        """Continues from the database's current state, after a HistoryChangedError or an InvalidTokenError."""
        with self._lock:
            self.record_database_commit()
            self._token = None

    def _read_values(self, keys: list[str]) -> list[bytes | None]:
        return self._read_values_with_ages(keys)

    def _read_rows(self, commands: list[Command]) -> list[Any]:
        # The wait for the lock is no part of a reply's age.
        with self._lock:
            return super()._read_rows(commands)

    def _run_reads(self, commands: list[Command]) -> list[Any]:
        return self._run_call(commands, is_commit=False)

    def _run_commit(self, command: Command) -> list[int]:
        try:
            return list(self._run_call([command], is_commit=True)[0])
        except BaseException:
            # It may have taken effect.
            self.record_database_commit()
            raise

    def _run_call(self, commands: list[Command], is_commit: bool) -> list[Any]:
        """Runs every read, commit and export.

        It fails without the new token. A commit is then repeated under its permit, since only a token that covers it
        can reveal its loss.
        """
        with self._lock:
            recorded_commit = self._recorded_commit
            needs_sync = recorded_commit is not self._observed_commit and not is_commit
            sync: list[Command] = [["DB.SYNC"]] if needs_sync else []
            if not (sync or commands):
                return []
            pipeline: list[Command] = [*map(self._add_token, sync + commands), ["DB.TOKEN"]]
            replies = self._send_commands(pipeline)
            if any(isinstance(reply, HistoryChangedError) for reply in replies):
                # Each connection reports a loss once, whoever uses it, and the leading command takes that report.
                # The error recurs if the loss affects this session's token.
                replies = self._send_commands([["DB.TOKEN"], *pipeline])[1:]
            *replies, token = check_replies(replies)
            self._token = token.decode()
            if sync:
                self._observed_commit = recorded_commit
            return replies[len(sync):]

    def _add_token(self, command: Command) -> Command:
        return command if self._token is None else [*command, "TOKEN", self._token]


def check_replies(replies: list[Any]) -> list[Any]:
    for reply in replies:
        if isinstance(reply, FenceCacheError):
            raise reply
    return replies
