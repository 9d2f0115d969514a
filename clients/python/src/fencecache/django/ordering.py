"""The order of a view's rows in the ORM, also in the queries that an application derives from an embed."""

from typing import Any

from django.db.models import F, OrderBy
from django.db.models.expressions import Ref


class RowOrderBy(OrderBy):  # type: ignore[misc]
    """Sorts rows without splitting the groups of `values()`, as OrderBy does by joining GROUP BY and DISTINCT."""

    def get_group_by_cols(self) -> list[Any]:
        return []

    def as_sql(self, compiler: Any, connection: Any, **options: Any) -> Any:
        query = compiler.query
        merges_rows = isinstance(query.group_by, tuple) or (query.distinct and not query.default_cols)
        # A Ref denotes a selected column.
        if merges_rows and not isinstance(self.expression, Ref):
            return "NULL::integer ASC", []
        return super().as_sql(compiler, connection, **options)


def create_ordering(paths: list[str]) -> list[RowOrderBy]:
    # Unlike a string, F orders by a foreign key's column, and not by the related model's ordering.
    return [RowOrderBy(F(path.removeprefix("-")), descending=path.startswith("-")) for path in [*paths, "pk"]]
