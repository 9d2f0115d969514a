"""Refuses a read for which the ORM would use another database, another schema or further conditions than the view.

Routers, managers and `search_path` can depend on the request, so each read checks them.
"""

import re
from collections.abc import Callable
from functools import cache
from typing import Any

from django.core.exceptions import ImproperlyConfigured
from django.db import connections, router
from django.db.backends.base.base import BaseDatabaseWrapper
from django.db.backends.signals import connection_created
from django.db.models import Expression, Manager
from django.db.models.expressions import Col
from django.db.models.sql import Query

from .scope import has_transaction

# These search lower-case text, and start with a literal for speed. The role decides "$user" in the path.
SEARCH_PATH_CHANGES = [
    re.compile("search_path"),
    # Any call, unless a literal names another setting.
    re.compile(r"set_config(?!\s*\(\s*'(?!role'|session_authorization')[\w.]+'\s*,)"),
    # In the ORM's UPDATE, a quoted table precedes SET.
    re.compile(r"""set(?<!" set)\s+((session|local)\s+)?"?(role|schema|session(\s+|_)authorization)\b"""),
]
# Unlike LIST_OTHER_TABLES, this needs no grant.
LIST_AMBIGUOUS_TABLES = """
    SELECT name FROM unnest(%s::text[]) name WHERE 1 <> (
      SELECT count(*) FROM pg_class selected JOIN pg_class other USING (relname)
       WHERE selected.oid = to_regclass(name))"""
# It starts with SELECT, so that it does not count as a write.
LIST_OTHER_TABLES = """
    SELECT name FROM unnest(%s::text[]) name WHERE NOT EXISTS (
      WITH RECURSIVE used (prefix) AS (
        SELECT %s::text COLLATE "C"
        UNION SELECT unnest(referenced_prefixes) FROM used JOIN fencecache.value_query ON key_prefix = prefix)
      SELECT FROM used JOIN fencecache.source_table ON key_prefix = prefix
       WHERE to_regclass(quote_ident(schema_name) || '.' || quote_ident(table_name)) = to_regclass(name))"""


def check_router(model: Any, alias: str) -> None:
    read_alias = router.db_for_read(model)
    if read_alias != alias and find_primary_alias(model, read_alias) != alias:
        raise ImproperlyConfigured(
            f"a router sends model={model._meta.label} to database={read_alias!r}, "
            f'but views read FENCECACHE["DATABASE"]={alias!r}')


@cache
def find_primary_alias(model: Any, read_alias: str) -> str:
    """Returns the primary of `read_alias`. It is cached because a router can take the call for a write."""
    return str(router.db_for_write(model))


def check_manager(model: Any, alias: str, named_fields: set[Any]) -> None:
    """Requires that the default manager now reads the database `alias`, and filters only by `named_fields`."""
    manager = model._default_manager
    if type(manager).get_queryset is Manager.get_queryset and manager._db is None:
        return
    query = manager.get_queryset()
    if query._db not in (None, alias) and connections.settings[query._db]["TEST"]["MIRROR"] != alias:
        raise ImproperlyConfigured(
            f"the default manager of model={model._meta.label} uses database={query._db!r}, but views read "
            f'FENCECACHE["DATABASE"]={alias!r}; for a replica, set its TEST["MIRROR"] to {alias!r}')
    sql_query = query.query
    if type(sql_query).get_compiler is not Query.get_compiler:
        # Such a class can add its filter only now.
        sql_query = sql_query.chain().get_compiler(alias).query
    for condition in sql_query.where.leaves():
        fields = list_compared_fields(condition)
        if not fields or not fields <= named_fields:
            raise ImproperlyConfigured(
                f"the default manager of model={model._meta.label} filters rows by "
                f"{sorted(map(str, fields)) or type(condition).__name__}; repeat that condition in `where`, "
                "or add its field to `key` if it depends on the request")


def list_compared_fields(condition: Any) -> set[Any]:
    parts = condition.flatten() if isinstance(condition, Expression) else []
    return {part.target for part in parts if isinstance(part, Col)}


def get_configured_search_paths(connection: Any) -> list[str]:
    return re.findall(r"search_path=((?:\\.|\S)*)", connection.settings_dict["OPTIONS"].get("options", ""))


def check_search_path(connection: Any, view_name: str, table_names: list[str]) -> None:
    """Runs a query only if the connection can have left the search_path with which it was opened."""
    verified_names = getattr(connection, "fencecache_verified_views", None)
    # Such a backend can set the path just before a statement.
    if type(connection)._cursor is not BaseDatabaseWrapper._cursor:
        verified_names = set()
    if verified_names is not None and view_name not in verified_names:
        with connection.cursor() as cursor:
            cursor.execute(LIST_AMBIGUOUS_TABLES, [table_names])
            ambiguous_names = [name for name, in cursor.fetchall()]
        if ambiguous_names:
            require_installed_tables(connection, view_name, ambiguous_names)
        # The end of a transaction can restore another path.
        if not has_transaction(connection):
            verified_names.add(view_name)


def require_installed_tables(connection: Any, view_name: str, table_names: list[str]) -> None:
    with connection.cursor() as cursor:
        cursor.execute(LIST_OTHER_TABLES, [table_names, f"{view_name}:"])
        if other_names := [name for name, in cursor.fetchall()]:
            raise ImproperlyConfigured(
                f"view={view_name} is not installed on the tables={other_names} that the current search_path selects")


def can_change_search_path(lower_case_sql: str) -> bool:
    return any(pattern.search(lower_case_sql) for pattern in SEARCH_PATH_CHANGES)


def observe_search_path(execute: Callable[..., Any], sql: Any, parameters: Any, is_many: bool, context: Any) -> Any:
    text = sql.as_string(context["cursor"].cursor) if hasattr(sql, "as_string") else sql
    if isinstance(text, str) and can_change_search_path(text.lower()):
        context["connection"].fencecache_verified_views = set()
    return execute(sql, parameters, is_many, context)


def observe_new_connection(connection: Any, **_: Any) -> None:
    # execute_wrapper() removes the last element when its block ends.
    if observe_search_path not in connection.execute_wrappers:
        connection.execute_wrappers.insert(0, observe_search_path)


connection_created.connect(observe_new_connection)
