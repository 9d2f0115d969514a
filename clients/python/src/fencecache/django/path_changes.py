"""Records the statements of Django's cursors that can change search_path."""

import re
from functools import lru_cache
from typing import Any

# These search lower-case text, and start with a literal for speed. The role decides "$user" in the path.
SEARCH_PATH_CHANGES = [
    re.compile("search_path"),
    # Any call, unless a literal names another setting.
    re.compile(r"set_config(?!\s*\(\s*'(?!role'|session_authorization')[\w.]+'\s*,)"),
]
ROLE_OR_SCHEMA_CHANGE = re.compile(
    r"""set\s+((session|local)\s+)?"?(role|schema|session(\s+|_)authorization)\b"?(?P<assignment>\s*=)?""")
# A statement can follow these tokens, also in a DO block or in the literal of its EXECUTE.
STATEMENT_SEPARATORS = (";", "*/", "'", "begin", "then", "else", "loop")
MAX_KNOWN_STATEMENT_COUNT = 256


class ProcessState:
    # The views whose tables were in only one schema when last checked. None until a statement can change the path.
    unambiguous_views: set[str] | None = None


def get_verified_views(connection: Any) -> set[str] | None:
    """Returns the views that were checked under the current path, or None if the connection is closed or unchecked."""
    return None if connection.connection is None else getattr(connection, "fencecache_verified_views", None)


def set_verified_views(connection: Any, view_names: set[str] | None) -> None:
    connection.fencecache_verified_views = view_names


def can_change_search_path(lower_case_sql: str) -> bool:
    if any(pattern.search(lower_case_sql) for pattern in SEARCH_PATH_CHANGES):
        return True
    # Inside a statement, "SET role =" assigns a column.
    return any(not match["assignment"] or is_statement_start(lower_case_sql, match.start())
               for match in ROLE_OR_SCHEMA_CHANGE.finditer(lower_case_sql))


def is_statement_start(lower_case_sql: str, index: int) -> bool:
    """Returns whether a statement can start at `index`. That includes any position after a comment."""
    previous_line = lower_case_sql[:index].rstrip().rpartition("\n")[2]
    return not previous_line or "--" in previous_line or previous_line.endswith(STATEMENT_SEPARATORS)


def observe_search_path(cursor: Any, sql: Any, parameters: Any) -> None:
    text = sql.as_string(cursor.cursor) if hasattr(sql, "as_string") else sql
    if isinstance(text, str) and can_change_search_path(text.lower()):
        set_verified_views(cursor.db, set())
        record_distinct_statement(hash((text, repr(parameters))))


@lru_cache(MAX_KNOWN_STATEMENT_COUNT)
def record_distinct_statement(statement_hash: int) -> None:
    """Runs once for each `statement_hash`, because a new statement can select a new schema."""
    ProcessState.unambiguous_views = set()
