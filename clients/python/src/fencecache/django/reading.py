"""Chooses between the cache and the primary for each read of a view."""

import zlib
from collections.abc import Callable
from typing import Any, TypeVar

from django.db import connections, transaction

from ..client import Client
from ..errors import UnavailableError
from .conf import get_settings
from .scope import current_scope, get_client, is_in_transaction

Result = TypeVar("Result")

# The limit is a set of advisory locks, so it holds for all processes and hosts together.
FALLBACK_LOCK_CLASS = zlib.crc32(b"fencecache.fallback") >> 1
ACQUIRE_FALLBACK_LOCK = "SELECT 1 FROM generate_series(1, %s) AS id WHERE pg_try_advisory_xact_lock(%s, id) LIMIT 1"


def read_view(read_cache: Callable[[Client], Result], read_database: Callable[[], Result]) -> Result:
    scope = current_scope.get()
    if get_settings().url is None or (scope is not None and scope.has_uncommitted_write()):
        return read_database()
    # After a fallback the cache could be older, and waiting for it again would delay the request.
    if scope is not None and scope.has_fallen_back:
        return read_with_limit(read_database)
    try:
        return read_cache(get_client())
    except UnavailableError:
        if get_settings().max_fallback_reads == 0:
            raise
        if scope is not None:
            scope.record_fallback()
        return read_with_limit(read_database)


def read_with_limit(read_database: Callable[[], Result]) -> Result:
    configured = get_settings()
    owns_transaction = not is_in_transaction()
    with transaction.atomic(configured.database, savepoint=False), connections[configured.database].cursor() as cursor:
        if owns_transaction:
            # A row and its embedded rows come from one snapshot.
            cursor.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ READ ONLY")
        elif not has_new_snapshots(cursor):
            raise UnavailableError("the cache is unavailable, and the open transaction's snapshot can be too old")
        cursor.execute(ACQUIRE_FALLBACK_LOCK, [configured.max_fallback_reads, FALLBACK_LOCK_CLASS])
        if cursor.fetchone() is not None:
            return read_database()
    raise UnavailableError(
        f"the cache is unavailable, and MAX_FALLBACK_READS={configured.max_fallback_reads} reads are running")


def has_new_snapshots(cursor: Any) -> bool:
    cursor.execute("SHOW transaction_isolation")
    return cursor.fetchone()[0] in {"read committed", "read uncommitted"}
