"""Chooses between the cache and the primary for each read of a view."""

import time
from collections.abc import Callable
from typing import Any

from ..client import parse_json
from ..errors import HistoryChangedError, UnavailableError
from .conf import get_settings
from .database import Answer, Values, needs_transaction_read, read_fallback, read_in_transaction
from .scope import Scope, get_client, get_current_scope, record_database_read

# After the cache has failed, waiting for it in each read would delay the request.
CACHE_RETRY_DELAY_S = 5


def read_json(keys: list[str], table_names: list[str]) -> list[Any]:
    """Returns each key's parsed value, or None for "no such row". The values come from the tables `table_names`."""
    return [parse_json(value) for value in read_values(keys, table_names)] if keys else []


def read_values(keys: list[str], table_names: list[str]) -> Values:
    scope = get_current_scope()
    if scope is not None and scope.has_uncommitted_write() and needs_transaction_read(table_names):
        scope.has_read_own_transaction = True
        return read_database(read_in_transaction, keys, scope)
    if scope is None or time.monotonic() >= scope.falls_back_until_s:
        try:
            found = get_client().get_many(keys)
            return [found.get(key) for key in keys]
        except UnavailableError:
            if get_settings().max_fallback_reads == 0:
                raise
            if scope is not None:
                scope.falls_back_until_s = time.monotonic() + CACHE_RETRY_DELAY_S
    return read_database(read_fallback, keys, scope)


def read_database(read: Callable[[list[str], str | None], Answer], keys: list[str], scope: Scope | None) -> Values:
    """Passes the token of `scope` to `read`, and replaces it with that of the answer."""
    try:
        values, token = read(keys, None if scope is None else scope.get_token())
    except HistoryChangedError:
        if scope is not None:
            scope.get_session().acknowledge_history_change()
        raise
    finally:
        record_database_read()
    if scope is not None and token is not None:
        scope.get_session().replace_token(token)
    return values
