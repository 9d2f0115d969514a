"""The order of a view's rows in the ORM, also in the queries that an application derives from an embed."""

from typing import Any

from django.db.models import F, OrderBy
from django.db.models.expressions import Col, Ref


class RowOrderBy(OrderBy):  # type: ignore[misc]
    """Sorts rows without splitting the groups of `values()`, as OrderBy does by joining GROUP BY and DISTINCT."""

    def get_group_by_cols(self) -> list[Any]:
        return []

    def as_sql(self, compiler: Any, connection: Any, **options: Any) -> Any:
        if isinstance(self.expression, Col) and can_merge_values(compiler, self.expression):
            return "NULL::integer ASC", []
        return super().as_sql(compiler, connection, **options)


def can_merge_values(compiler: Any, column: Any) -> bool:
    """Returns whether GROUP BY or DISTINCT can merge unequal values of `column`. DISTINCT ON is not affected."""
    def lacks_column_and_primary_key(expressions: Any) -> bool:
        sources = (expression.source if isinstance(expression, Ref) else expression for expression in expressions)
        return not any(
            isinstance(source, Col) and source.alias == column.alias
            and (source.target.primary_key or source.target == column.target) for source in sources)

    query = compiler.query
    # Django adds these to GROUP BY. In the subquery of count(), query.select can have further columns.
    selected = [expression for expression, _, _ in compiler.select or ()]
    return bool(
        (isinstance(query.group_by, tuple) and lacks_column_and_primary_key([*query.group_by, *selected]))
        or (query.distinct and not query.distinct_fields and not query.default_cols
            and lacks_column_and_primary_key(selected)))


def create_ordering(paths: list[str]) -> list[RowOrderBy]:
    # Unlike a string, F orders by a foreign key's column, and not by the related model's ordering.
    return [RowOrderBy(F(path.removeprefix("-")), descending=path.startswith("-")) for path in [*paths, "pk"]]
