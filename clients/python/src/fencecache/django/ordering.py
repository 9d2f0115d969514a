"""The order of a view's rows in the ORM, also in the queries that an application derives from an embed."""

from typing import Any

from django.db.models import F, OrderBy
from django.db.models.expressions import Col, Ref


class RowOrderBy(OrderBy):  # type: ignore[misc]
    """Sorts rows without splitting the groups of `values()`, as OrderBy does by joining GROUP BY and DISTINCT."""

    def get_group_by_cols(self) -> list[Any]:
        return []

    def as_sql(self, compiler: Any, connection: Any, **options: Any) -> Any:
        # A selected column is a Ref instead.
        if isinstance(self.expression, Col) and can_merge_rows(compiler.query, self.expression.alias):
            return "NULL::integer ASC", []
        return super().as_sql(compiler, connection, **options)


def can_merge_rows(query: Any, table_alias: str) -> bool:
    """Returns whether GROUP BY or DISTINCT lacks the table's primary key. ORDER BY cannot extend DISTINCT ON."""
    def lacks_primary_key(expressions: Any) -> bool:
        columns = (expression.source if isinstance(expression, Ref) else expression for expression in expressions)
        return not any(
            isinstance(column, Col) and column.alias == table_alias and column.target.primary_key for column in columns)

    return bool(
        (isinstance(query.group_by, tuple) and lacks_primary_key(query.group_by))
        or (query.distinct and not query.distinct_fields and not query.default_cols
            and lacks_primary_key([*query.select, *query.annotation_select.values()])))


def create_ordering(paths: list[str]) -> list[RowOrderBy]:
    # Unlike a string, F orders by a foreign key's column, and not by the related model's ordering.
    return [RowOrderBy(F(path.removeprefix("-")), descending=path.startswith("-")) for path in [*paths, "pk"]]
