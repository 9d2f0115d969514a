"""Refuses a read for which the ORM would use another database, another schema or further conditions than the view.

Routers, managers and `search_path` can depend on the request, so each read checks them.
"""

import re
from functools import cache
from typing import Any

from django.core.exceptions import ImproperlyConfigured
from django.db import connections, router
from django.db.backends.base.base import BaseDatabaseWrapper
from django.db.models import Expression, Manager
from django.db.models.expressions import Col
from django.db.models.sql import Query

from .path_changes import ProcessState, get_verified_views, set_verified_views
from .scope import has_transaction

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
    if read_alias != alias and not is_replica(model, read_alias, alias):
        raise ImproperlyConfigured(
            f"a router sends model={model._meta.label} to database={read_alias!r}, but views read "
            f'FENCECACHE["DATABASE"]={alias!r}; for a replica, set its TEST["MIRROR"] to {alias!r}')


@cache
def is_replica(model: Any, read_alias: str, alias: str) -> bool:
    """Returns whether `read_alias` has the rows of `alias`. It is cached because a router can count it as a write."""
    replica, primary = connections.settings[read_alias], connections.settings[alias]
    if replica["TEST"]["MIRROR"] == alias:
        return True
    if get_configured_search_paths(replica) != get_configured_search_paths(primary):
        return False
    if all(replica[name] == primary[name] for name in ("HOST", "PORT", "NAME", "USER", "OPTIONS")):
        return True
    # Unless a router names the primary, Django saves an instance to the database that it came from.
    write_aliases = (each.db_for_write(model) for each in router.routers if hasattr(each, "db_for_write"))
    return next(filter(None, write_aliases), None) == alias


def check_manager(manager: Any, alias: str, named_fields: set[Any]) -> None:
    """Requires that `manager` now reads the database `alias`, and filters only by `named_fields`."""
    if type(manager).get_queryset is Manager.get_queryset and manager._db is None:
        return
    query = manager.get_queryset()
    if query._db not in (None, alias) and connections.settings[query._db]["TEST"]["MIRROR"] != alias:
        raise ImproperlyConfigured(
            f"manager={manager} uses database={query._db!r}, but views read "
            f'FENCECACHE["DATABASE"]={alias!r}; for a replica, set its TEST["MIRROR"] to {alias!r}')
    sql_query = query.query
    if type(sql_query).get_compiler is not Query.get_compiler:
        # Such a class can add its filter only now.
        sql_query = sql_query.chain().get_compiler(alias).query
    for condition in sql_query.where.leaves():
        fields = list_compared_fields(condition)
        if not fields or not fields <= named_fields:
            raise ImproperlyConfigured(
                f"manager={manager} filters rows by "
                f"{sorted(map(str, fields)) or type(condition).__name__}; repeat that condition in `where`, "
                "or add its field to `key` if it depends on the request")


def list_compared_fields(condition: Any) -> set[Any]:
    parts = condition.flatten() if isinstance(condition, Expression) else []
    return {part.target for part in parts if isinstance(part, Col)}


def get_configured_search_paths(database_settings: dict[str, Any]) -> list[str]:
    return re.findall(r"search_path=((?:\\.|\S)*)", database_settings["OPTIONS"].get("options", ""))


def check_search_path(connection: Any, view_name: str, table_names: list[str]) -> None:
    if not needs_search_path_check(connection, view_name):
        return
    # A new statement replaces this set, and so discards this check's result.
    unambiguous_views = ProcessState.unambiguous_views
    with connection.cursor() as cursor:
        cursor.execute(LIST_AMBIGUOUS_TABLES, [table_names])
        ambiguous_names = [name for name, in cursor.fetchall()]
    if ambiguous_names:
        if unambiguous_views is not None:
            unambiguous_views.discard(view_name)
        require_installed_tables(connection, view_name, ambiguous_names)
    elif unambiguous_views is not None:
        unambiguous_views.add(view_name)
    # The end of a transaction can restore another path.
    if not has_transaction(connection):
        set_verified_views(connection, {view_name, *(get_verified_views(connection) or ())})


def needs_search_path_check(connection: Any, view_name: str) -> bool:
    # Such a backend can set the path just before a statement.
    if type(connection)._cursor is not BaseDatabaseWrapper._cursor:
        return True
    if ProcessState.unambiguous_views is None:
        return False
    verified_views = get_verified_views(connection)
    if verified_views is not None and view_name not in verified_views:
        return True
    # A receiver of connection_created, a pool or an execute wrapper can select the path of the ORM's next statement.
    is_path_unknown = verified_views is None or bool(connection.execute_wrappers)
    return is_path_unknown and view_name not in ProcessState.unambiguous_views


def require_installed_tables(connection: Any, view_name: str, table_names: list[str]) -> None:
    with connection.cursor() as cursor:
        cursor.execute(LIST_OTHER_TABLES, [table_names, f"{view_name}:"])
        if other_names := [name for name, in cursor.fetchall()]:
            raise ImproperlyConfigured(
                f"view={view_name} is not installed on the tables={other_names} that the current search_path selects")
