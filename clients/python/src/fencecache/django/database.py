"""Computes values on the primary with the SQL function `fencecache.read_values`."""

import os
import socket
import threading
import time
from concurrent.futures import Future
from contextlib import suppress
from functools import cache
from queue import Empty, SimpleQueue
from typing import Any

from django.db import Error, connections, transaction

from ..errors import HistoryChangedError, RejectedError, UnavailableError
from .conf import get_settings

Values = list[bytes | None]
# The values, and a token that covers them and the session's. A database without a history has none.
Answer = tuple[Values, str | None]
# The keys, the session's token, and the result.
Request = tuple[list[str], str | None, Future[Answer]]

# A later answer is discarded, so no answer is older than this.
TIMEOUT_S = 3
IDLE_TIMEOUT_S = 1
# An unknown key prefix, and an isolation level above read committed.
REJECTION_STATES = {"22023", "25000"}
LOST_COMMITS_STATE = "55H01"

# A transaction holds a stronger lock than these on each table that it has written.
SEES_CURRENT_ROWS_OR_HAS_WRITTEN = """
    SELECT current_setting('transaction_isolation') IN ('read committed', 'read uncommitted') OR EXISTS (
      SELECT FROM pg_locks
       WHERE pid = pg_backend_pid() AND mode NOT IN ('AccessShareLock', 'RowShareLock', 'SIReadLock')
         AND ARRAY(SELECT pg_partition_ancestors(relation)) || relation::regclass && %s::text[]::regclass[])"""


def read_fallback(keys: list[str], token: str | None) -> Answer:
    """Reads committed values on another connection than the application's, within MAX_FALLBACK_READS.

    It raises HistoryChangedError if the database may have lost commits that `token` covers.
    """
    configured = get_settings()
    started_at_s = time.monotonic()
    answer = get_pool(configured.database, configured.max_fallback_reads).read_values(keys, token)
    check_age(started_at_s)
    return answer


def needs_transaction_read(table_names: list[str]) -> bool:
    """Returns false if the open transaction's snapshot can be stale, and the cache lacks none of its writes."""
    with connections[get_settings().database].cursor() as cursor:
        cursor.execute(SEES_CURRENT_ROWS_OR_HAS_WRITTEN, [table_names])
        return bool(cursor.fetchone()[0])


def read_in_transaction(keys: list[str], token: str | None) -> Answer:
    """Reads values with the open transaction's writes. A savepoint undoes the read's locks, settings and errors."""
    alias = get_settings().database
    started_at_s = time.monotonic()
    with transaction.atomic(alias), connections[alias].cursor() as cursor:
        try:
            answer = query_values(cursor, keys, max_reader_count=None, token=token)
        except Error as error:
            raise translate_error("a transaction that has written reads views from the database", error) from error
        transaction.set_rollback(True, alias)
    check_age(started_at_s)
    return answer


def query_values(cursor: Any, keys: list[str], max_reader_count: int | None, token: str | None) -> Answer:
    cursor.execute(f"SET LOCAL statement_timeout = '{TIMEOUT_S}s'")
    cursor.execute("SELECT fencecache.read_values(%s::text[], %s::integer)", [keys, max_reader_count])
    values = [None if value is None else bytes(value) for value, in cursor.fetchall()]
    cursor.execute("SELECT fencecache.require_token_position(%s), fencecache.export_token()", [token])
    return values, cursor.fetchone()[1]


def check_age(started_at_s: float) -> None:
    if time.monotonic() - started_at_s > TIMEOUT_S:
        raise create_timeout_error()


def create_timeout_error() -> UnavailableError:
    return UnavailableError(f"the database did not answer within timeout_s={TIMEOUT_S}")


def get_sql_state(error: BaseException) -> str | None:
    return getattr(getattr(error.__cause__, "diag", None), "sqlstate", None)


def translate_error(context: str, error: Exception) -> Exception:
    if get_sql_state(error) == LOST_COMMITS_STATE:
        return HistoryChangedError(str(error))
    error_type = RejectedError if get_sql_state(error) in REJECTION_STATES else UnavailableError
    return error_type(f"{context}, which failed: {error}")


class WorkerPool:
    """The database enforces `max_read_count` for all hosts. This keeps a process's excess from opening connections."""

    def __init__(self, alias: str, max_read_count: int) -> None:
        self.alias = alias
        self.max_read_count = max_read_count
        self.permits = threading.BoundedSemaphore(max_read_count)
        self.idle_workers: list[Worker] = []

    def read_values(self, keys: list[str], token: str | None) -> Answer:
        if not self.permits.acquire(blocking=False):
            raise UnavailableError(
                f"the cache is unavailable, and MAX_FALLBACK_READS={self.max_read_count} reads are running")
        try:
            return self._take_worker().read_values(keys, token)
        except Error as error:
            raise translate_error("the cache is unavailable, so the read used the fallback", error) from error
        finally:
            self.permits.release()

    def _take_worker(self) -> "Worker":
        try:
            return self.idle_workers.pop()
        except IndexError:
            worker = Worker(self)
            worker.start()
            return worker


class Worker(threading.Thread):
    """Owns one connection until it is idle or fails. It is a thread because psycopg's calls have no timeout."""

    def __init__(self, pool: WorkerPool) -> None:
        super().__init__(name="fencecache-fallback", daemon=True)
        self._pool = pool
        # None ends the thread.
        self._requests: SimpleQueue[Request | None] = SimpleQueue()
        self._socket: socket.socket | None = None
        self._socket_lock = threading.Lock()

    def read_values(self, keys: list[str], token: str | None) -> Answer:
        """The caller has removed this worker from `idle_workers`, or has started it."""
        result: Future[Answer] = Future()
        self._requests.put((keys, token, result))
        is_reusable = False
        try:
            error = result.exception(TIMEOUT_S)
            is_reusable = error is None or get_sql_state(error) is not None
        except TimeoutError:
            raise create_timeout_error() from None
        finally:
            if is_reusable:
                self._pool.idle_workers.append(self)
            else:
                self._requests.put(None)
                self._close_socket()
        return result.result()

    def run(self) -> None:
        template = connections[self._pool.alias]
        # The application's threads can hold every connection of Django's pool while they wait for this one.
        options = template.settings_dict["OPTIONS"] | {"connect_timeout": TIMEOUT_S}
        options.pop("pool", None)
        connection = type(template)(template.settings_dict | {"OPTIONS": options}, self._pool.alias)
        connections[self._pool.alias] = connection
        try:
            while request := self._wait_for_request():
                keys, token, result = request
                try:
                    result.set_result(self._query_values(connection, keys, token))
                except Exception as error:
                    result.set_exception(error)
        finally:
            connection.close()
            self._close_socket()

    def _wait_for_request(self) -> Request | None:
        while True:
            with suppress(Empty):
                return self._requests.get(timeout=IDLE_TIMEOUT_S)
            # If this fails, a caller holds the worker.
            with suppress(ValueError):
                self._pool.idle_workers.remove(self)
                return None

    def _query_values(self, connection: Any, keys: list[str], token: str | None) -> Answer:
        if self._socket is None:
            connection.ensure_connection()
            with self._socket_lock:
                self._socket = socket.socket(fileno=os.dup(connection.connection.fileno()))
            # The caller can have timed out before it could close the socket.
            if not self._requests.empty():
                raise create_timeout_error()
        with transaction.atomic(connection.alias), connection.cursor() as cursor:
            cursor.execute("SET TRANSACTION ISOLATION LEVEL READ COMMITTED")
            # Otherwise a suspended process would keep the read's locks.
            cursor.execute(f"SET LOCAL idle_in_transaction_session_timeout = '{TIMEOUT_S}s'")
            answer = query_values(cursor, keys, self._pool.max_read_count, token)
            transaction.set_rollback(True, connection.alias)
        return answer

    def _close_socket(self) -> None:
        """Makes a blocked call of the connection fail."""
        with self._socket_lock, suppress(OSError):
            if self._socket is not None:
                with self._socket:
                    self._socket.shutdown(socket.SHUT_RDWR)


@cache
def get_pool(alias: str, max_read_count: int) -> WorkerPool:
    return WorkerPool(alias, max_read_count)


# A child process has none of the workers' threads.
os.register_at_fork(after_in_child=get_pool.cache_clear)
