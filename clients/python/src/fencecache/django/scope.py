"""The session of one request or job, and the SQL writes that it must read."""

import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from typing import Any

from django.db import connections

from ..client import Client, Session
from ..errors import InvalidTokenError
from .conf import get_settings, get_shared_client

# Every other statement counts as a write. A SELECT that writes through a function needs `record_write`.
READ_STATEMENT = re.compile(r"[\s(]*(SELECT|SAVEPOINT|RELEASE|ROLLBACK|SET|SHOW)\b", re.IGNORECASE)


class RequestSession(Session):
    """Replaces a cookie's invalid token, and reports its commits to the scope."""

    scope: "Scope"

    def _run_reads(self, commands: list[Any]) -> list[Any]:
        self.scope.prepare_read()
        try:
            return super()._run_reads(commands)
        except InvalidTokenError:
            self.discard_token()
            return super()._run_reads(commands)

    def _run_commit(self, command: list[Any]) -> list[int]:
        self.scope.has_written = True
        try:
            return super()._run_commit(command)
        except InvalidTokenError:
            self.discard_token()
            return super()._run_commit(command)


class Scope:
    def __init__(self, token: str | None = None, follows_write: bool = False, is_writing: bool = False) -> None:
        """If `is_writing`, each read probes, because the scope can write undetected at any time."""
        self.has_written = is_writing
        self._is_writing = is_writing
        self.has_fallen_back = False
        self.session: RequestSession | None = None
        self._token = token
        self._needs_sync = follows_write
        self._is_write_uncommitted = False

    def record_write(self) -> None:
        """Makes later reads reflect a write that Django's connection has not shown, such as another service's."""
        self.has_written = True
        self._require_sync()

    def record_fallback(self) -> None:
        self.has_fallen_back = True
        self._require_sync()

    def _require_sync(self) -> None:
        self._needs_sync = True
        if self.session is not None:
            self.session.record_database_commit()

    def get_session(self) -> Session:
        if self.session is None:
            shared = get_shared_client()
            self.session = RequestSession(shared._connection, shared._commit_timeout_s, self._token)
            self.session.scope = self
            if self._needs_sync:
                self.session.record_database_commit()
        return self.session

    def prepare_read(self) -> None:
        # A transaction can have committed since the previous read.
        if self._is_writing or self._is_write_uncommitted:
            self._require_sync()
            self._is_write_uncommitted = self.has_uncommitted_write()

    @contextmanager
    def activate(self) -> Iterator[None]:
        previous = current_scope.set(self)
        try:
            with connections[get_settings().database].execute_wrapper(self.observe_statement):
                yield
        finally:
            current_scope.reset(previous)

    def has_uncommitted_write(self) -> bool:
        return self._is_write_uncommitted and is_in_transaction()

    def observe_statement(self, execute: Callable[..., Any], sql: Any, *arguments: Any) -> Any:
        try:
            return execute(sql, *arguments)
        finally:
            if not (isinstance(sql, str) and READ_STATEMENT.match(sql)):
                self._is_write_uncommitted |= is_in_transaction()
                self.record_write()


current_scope: ContextVar[Scope | None] = ContextVar("fencecache_scope", default=None)


def is_in_transaction() -> bool:
    # Unlike get_autocommit(), this opens no connection.
    connection = connections[get_settings().database]
    return connection.connection is not None and not connection.autocommit


@contextmanager
def open_scope() -> Iterator[Scope]:
    """Makes the reads inside it reflect the writes inside it. Inside a request or another scope, it yields that."""
    scope = current_scope.get() or Scope()
    with scope.activate():
        yield scope


def get_client() -> Client:
    """Returns the current user's session, or outside a scope the process's client."""
    scope = current_scope.get()
    return get_shared_client() if scope is None else scope.get_session()
