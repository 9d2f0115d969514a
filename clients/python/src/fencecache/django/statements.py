"""Reports the statements of Django's cursors that may have written, or may have changed search_path."""

import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache
from typing import Any

from .path_changes import observe_search_path

WriteListener = Callable[[Any], None]

# Every other text counts as a write. A SELECT that writes through a function needs `record_write`.
READ_STATEMENT = re.compile(r"[\s(]*(SELECT|BEGIN|SAVEPOINT|RELEASE|ROLLBACK|SET|SHOW)\b[^;]*+[;\s]*", re.IGNORECASE)
# Django's execute wrappers see only the first two. The last two are psycopg2's.
WRITING_METHODS = ["execute", "executemany", "callproc", "copy", "copy_expert", "copy_from"]


def observe_connection(connection: Any, listener: WriteListener) -> None:
    """From now on, calls `listener(connection)` after each call of a cursor that may have written, even if it fails."""
    if getattr(connection, "fencecache_is_observed", False):
        return
    connection.fencecache_is_observed = True

    def wrap_factory(make_cursor: Callable[[Any], Any]) -> Callable[[Any], Any]:
        def make_observed_cursor(driver_cursor: Any) -> Any:
            cursor = make_cursor(driver_cursor)
            cursor.__class__ = create_cursor_class(cursor.__class__, driver_cursor.__class__, listener)
            return cursor

        return make_observed_cursor

    connection.make_cursor = wrap_factory(connection.make_cursor)
    connection.make_debug_cursor = wrap_factory(connection.make_debug_cursor)


@cache
def create_cursor_class(base_class: Any, driver_class: Any, listener: WriteListener) -> type:
    def find_base_method(cursor: Any, name: str) -> Any:
        return getattr(base_class, name).__get__(cursor) if hasattr(base_class, name) else cursor.__getattr__(name)

    def create_method(name: str) -> Callable[..., Any]:
        def call_method(cursor: Any, /, *arguments: Any, **options: Any) -> Any:
            sql = arguments[0] if arguments else options.get("sql")
            try:
                return find_base_method(cursor, name)(*arguments, **options)
            finally:
                if not (name == "execute" and isinstance(sql, str) and READ_STATEMENT.fullmatch(sql)):
                    listener(cursor.db)

        @contextmanager
        def enter_method(cursor: Any, /, *arguments: Any, **options: Any) -> Iterator[Any]:
            try:
                with find_base_method(cursor, name)(*arguments, **options) as result:
                    yield result
            finally:
                listener(cursor.db)

        return enter_method if name == "copy" else call_method

    # Django calls this inside all execute wrappers, so it also gets the statements that they add.
    def execute_statement(cursor: Any, sql: Any, parameters: Any, *arguments: Any) -> Any:
        observe_search_path(cursor, sql, parameters)
        return base_class._execute(cursor, sql, parameters, *arguments)

    def execute_batch(cursor: Any, sql: Any, parameters: Any, *arguments: Any) -> Any:
        observe_search_path(cursor, sql, parameters)
        return base_class._executemany(cursor, sql, parameters, *arguments)

    methods = {name: create_method(name) for name in WRITING_METHODS if hasattr(driver_class, name)}
    methods |= {"_execute": execute_statement, "_executemany": execute_batch}
    return type(base_class.__name__, (base_class,), methods)
