"""Chooses between the cache and the primary for each read of a view."""

from typing import Any

from ..client import parse_json
from ..errors import UnavailableError
from .conf import get_settings
from .database import Values, needs_transaction_read, read_fallback, read_in_transaction
from .scope import current_scope, get_client, record_database_read


def read_json(keys: list[str], table_names: list[str]) -> list[Any]:
    """Returns each key's parsed value, or None for "no such row". The values come from the tables `table_names`."""
    return [parse_json(value) for value in read_values(keys, table_names)] if keys else []


def read_values(keys: list[str], table_names: list[str]) -> Values:
    scope = current_scope.get()
    if scope is not None and scope.has_uncommitted_write() and needs_transaction_read(table_names):
        values = read_in_transaction(keys)
        record_database_read()
        return values
    # After a fallback, waiting for the cache again would delay the request.
    if scope is None or not scope.has_fallen_back:
        try:
            found = get_client().get_many(keys)
            return [found.get(key) for key in keys]
        except UnavailableError:
            if get_settings().max_fallback_reads == 0:
                raise
    try:
        return read_fallback(keys)
    finally:
        record_database_read()
        if scope is not None:
            scope.has_fallen_back = True
