"""The session of one request or job, and the SQL writes that it must read.

A thread that a request or job starts does not inherit its scope. So a read or write without a scope counts for every
scope that is active in the process.
"""

import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from contextvars import ContextVar
from typing import Any

from django.core.exceptions import ImproperlyConfigured
from django.db import connections
from django.db.backends.signals import connection_created

from ..client import Client, Session
from ..errors import FenceCacheError, HistoryChangedError, InvalidTokenError
from ..writes import Command
from .conf import get_settings, get_shared_client
from .path_changes import set_verified_views
from .statements import observe_connection

# After this time, the staleness bound alone makes every read reflect a commit.
RECENT_COMMIT_AGE_S = 6


class RequestSession(Session):
    """Reports its commits to the scope, and replaces an unusable token. After lost commits, one call fails."""

    scope: "Scope"

    def replace_token(self, token: str) -> None:
        """`token` must cover the session's."""
        with self._lock:
            self._token = token

    def try_observe_commits(self) -> None:
        """Probes if the next read would. A failure keeps the token, so that a read reports it."""
        self.scope.prepare_read()
        with suppress(FenceCacheError):
            super()._run_call([], is_commit=False)

    def acknowledge_history_change(self) -> None:
        self.scope.on_history_change()
        self.discard_token()

    def _run_call(self, commands: list[Command], is_commit: bool) -> list[Any]:
        if is_commit:
            self.scope.has_written = True
        else:
            self.scope.prepare_read()
        try:
            return super()._run_call(commands, is_commit)
        except HistoryChangedError:
            self.acknowledge_history_change()
            raise
        except InvalidTokenError:
            self.discard_token()
            return super()._run_call(commands, is_commit)
        finally:
            if is_commit:
                self.scope.report_write_to_parents()


class UnscopedClient(Client):
    """The process's client. It probes if it may be reading for a scope, or after a read of the database."""

    probes_until_s = 0.0

    def _run_reads(self, commands: list[Command]) -> list[Any]:
        check_middleware_order()
        scopes = list_affected_scopes()
        if not scopes and time.monotonic() >= self.probes_until_s:
            return super()._run_reads(commands)
        replies = super()._run_reads([["DB.SYNC"], *commands])[1:]
        for scope in scopes:
            scope.record_uncovered_read()
        return replies

    def _run_commit(self, command: Command) -> list[int]:
        try:
            return super()._run_commit(command)
        finally:
            for scope in list_affected_scopes():
                scope.record_write()


class Scope:
    """Thread-safe."""

    def __init__(self, token: str | None = None, needs_probe: bool = False, is_writing: bool = False) -> None:
        """If `is_writing`, each read probes, because the scope can write undetected at any time."""
        self.has_written = is_writing
        self._is_writing = is_writing
        # Until this time of time.monotonic(), views use the fallback without trying the cache.
        self.falls_back_until_s = 0.0
        # Whether the user has seen an answer that the session's token may not cover.
        self.has_uncovered_read = False
        # Whether a read has included uncommitted writes, which only a probe after their commit can cover.
        self.has_read_own_transaction = False
        # The scopes that were active when `open_scope` created this one. Any of them can have started it.
        self.possible_parents: list[Scope] = []
        self.session: RequestSession | None = None
        self.on_history_change: Callable[[], None] = lambda: None
        self._token = token
        self._needs_probe = needs_probe
        # Django has one connection per thread. These had a transaction open when they wrote.
        self._writing_connections: set[Any] = set()
        self._lock = threading.RLock()

    def record_write(self) -> None:
        """Makes later reads reflect a write that Django's connection has not shown, such as another service's."""
        self.record_connection_write(connections[get_settings().database])

    def record_connection_write(self, connection: Any) -> None:
        for scope in self, *self.possible_parents:
            scope._record_own_write(connection)

    def report_write_to_parents(self) -> None:
        for scope in self.possible_parents:
            scope._record_own_write(connections[get_settings().database])

    def _record_own_write(self, connection: Any) -> None:
        with self._lock:
            self.has_written = True
            if has_transaction(connection):
                self._writing_connections.add(connection)
            self._require_probe()

    def record_uncovered_read(self) -> None:
        self.has_uncovered_read = True
        self._require_probe()

    def _require_probe(self) -> None:
        with self._lock:
            self._needs_probe = True
            if self.session is not None:
                self.session.record_database_commit()

    def get_token(self) -> str | None:
        return self._token if self.session is None else self.session.latest_token

    def get_session(self) -> RequestSession:
        with self._lock:
            if self.session is None:
                shared = get_shared_client()
                self.session = RequestSession(shared._session_connection, shared._commit_timeout_s, self._token)
                self.session.scope = self
                if self._needs_probe:
                    self.session.record_database_commit()
            return self.session

    def prepare_read(self) -> None:
        with self._lock:
            # A transaction can have committed since the previous read.
            if self._is_writing or self._writing_connections:
                self._writing_connections = set(filter(has_transaction, self._writing_connections))
                self._require_probe()

    @contextmanager
    def activate(self) -> Iterator[None]:
        # This thread's connection can be older than the import of this module.
        observe_connection(connections[get_settings().database], record_statement)
        previous = current_scope.set(self)
        active_scopes[id(previous)] = self
        try:
            yield
        finally:
            del active_scopes[id(previous)]
            current_scope.reset(previous)

    def has_uncommitted_write(self) -> bool:
        """Returns whether the calling thread's transaction has written."""
        return connections[get_settings().database] in self._writing_connections and is_in_transaction()


class ThreadState(threading.local):
    # Whether the thread is between Django's signals for the start and the end of a request.
    is_serving_request = False
    # That request's scope once the middleware has returned, as while the response is closed.
    request_scope: Scope | None = None


current_scope: ContextVar[Scope | None] = ContextVar("fencecache_scope", default=None)
active_scopes: dict[int, Scope] = {}
thread_state = ThreadState()


def get_current_scope() -> Scope | None:
    return current_scope.get() or thread_state.request_scope


def list_affected_scopes() -> list[Scope]:
    """Returns the scopes for which the caller may be reading or writing."""
    scope = get_current_scope()
    if scope is not None:
        return [scope]
    return [] if thread_state.is_serving_request else list(active_scopes.copy().values())


def check_middleware_order() -> None:
    if thread_state.is_serving_request and get_current_scope() is None:
        raise ImproperlyConfigured(
            "a request reads the cache before OwnEditsMiddleware, and would miss its user's edits; "
            'move "fencecache.django.OwnEditsMiddleware" to the start of MIDDLEWARE')


def record_statement(connection: Any) -> None:
    """Counts every alias, because the settings do not tell which ones lead to the cached database."""
    for scope in list_affected_scopes():
        scope.record_connection_write(connection)


def record_database_read() -> None:
    """Keeps later reads of the cache from returning an older value than the database has just returned."""
    if get_current_scope() is None:
        UnscopedClient.probes_until_s = time.monotonic() + RECENT_COMMIT_AGE_S
    for scope in list_affected_scopes():
        scope.record_uncovered_read()


def has_transaction(connection: Any) -> bool:
    # Unlike get_autocommit(), this opens no connection.
    return connection.connection is not None and not connection.autocommit


def is_in_transaction() -> bool:
    return has_transaction(connections[get_settings().database])


@contextmanager
def open_scope() -> Iterator[Scope]:
    """Makes the reads inside it reflect the writes inside it. Inside a request or another scope, it yields that."""
    scope = get_current_scope()
    if scope is not None:
        with scope.activate():
            yield scope
        return
    # A new scope may be reading or writing for a request or another scope.
    scope = Scope(needs_probe=bool(active_scopes) or thread_state.is_serving_request)
    scope.possible_parents = list_affected_scopes()
    try:
        with scope.activate():
            yield scope
    finally:
        # Otherwise overlapping jobs would keep each other in memory.
        scope.possible_parents = []


def get_client() -> Client:
    """Returns the current user's session, or outside a scope the process's client."""
    scope = get_current_scope()
    if scope is not None:
        return scope.get_session()
    shared = get_shared_client()
    return UnscopedClient(shared._connection, shared._commit_timeout_s, shared._session_connection)


def observe_new_connection(connection: Any, **_: Any) -> None:
    if connection.vendor == "postgresql":
        observe_connection(connection, record_statement)
        set_verified_views(connection, None)


connection_created.connect(observe_new_connection)
# It must precede the application's receivers to observe their statements.
connection_created.receivers.insert(0, connection_created.receivers.pop())
