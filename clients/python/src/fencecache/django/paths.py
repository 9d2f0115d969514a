"""Translates the ORM's lookups, such as `offer__price__gt`, to a view's columns, joins and filters."""

from datetime import date
from decimal import Decimal
from enum import Enum
from typing import Any
from uuid import UUID

from django.core.exceptions import FieldDoesNotExist, ImproperlyConfigured
from django.db.models.functions import Now

from ..keys import format_part

NOW = Now()
OPERATORS = {"lt": "<", "lte": "<=", "gt": ">", "gte": ">=", "in": "in"}


def quote_table(model: Any, connection: Any) -> str:
    return str(connection.ops.quote_name(model._meta.db_table))


def get_field(model: Any, name: str) -> Any:
    try:
        return model._meta.pk if name == "pk" else model._meta.get_field(name)
    except FieldDoesNotExist as error:
        raise ImproperlyConfigured(str(error)) from error


class PathResolver:
    """Collects the joins that the resolved paths of one model need."""

    def __init__(self, model: Any, connection: Any) -> None:
        self.joins: dict[str, dict[str, Any]] = {}
        self._model = model
        self._connection = connection

    def resolve_path(self, path: str) -> tuple[str, Any]:
        """Returns the column's name in the view, and its field."""
        *relation_names, field_name = path.split("__")
        model, qualifier = self._model, ""
        for index, relation_name in enumerate(relation_names):
            relation = get_field(model, relation_name)
            if not relation.is_relation or relation.many_to_many or relation.related_model is None:
                raise ImproperlyConfigured(
                    f"{relation_name!r} in path={path!r} must be a foreign key or its reverse; "
                    "for a many-to-many relation, use its `through` model")
            foreign_key = relation if relation.concrete else relation.field
            columns = foreign_key.column, foreign_key.target_field.column
            own_column, joined_column = columns if relation.concrete else reversed(columns)
            model = relation.related_model
            join_name = "__".join(relation_names[:index + 1])
            self.joins[join_name] = {
                "table": quote_table(model, self._connection), "on": {joined_column: qualifier + own_column}}
            qualifier = f"{join_name}."
        field = get_field(model, field_name)
        if not field.concrete or field.many_to_many or field.model._meta.db_table != model._meta.db_table:
            raise ImproperlyConfigured(f"path={path!r} must end in a column of table={model._meta.db_table}")
        return qualifier + field.column, field

    def translate_filters(self, filters: dict[str, Any]) -> dict[str, Any]:
        where: dict[str, Any] = {}
        for lookup, value in filters.items():
            path, operator = split_lookup(lookup)
            column, field = self.resolve_path(path)
            condition: Any
            if operator == "isnull":
                condition = None if value else {"!=": None}
            elif operator == "in":
                condition = {"in": [self._format_constant(field, element) for element in value]}
            else:
                constant = self._format_constant(field, value)
                condition = constant if operator == "exact" else {OPERATORS[operator]: constant}
            if column in where:
                if not (isinstance(condition, dict) and isinstance(where[column], dict)):
                    raise ImproperlyConfigured(f"lookup={lookup!r} is a second condition beside an equality")
                condition |= where[column]
            where[column] = condition
        return where

    def translate_ordering(self, ordering: list[str]) -> list[str]:
        return [
            self.resolve_path(path.removeprefix("-"))[0] + (" desc" if path.startswith("-") else "")
            for path in ordering
        ]

    def _format_constant(self, field: Any, value: Any) -> Any:
        if isinstance(value, Now):
            return "now"
        value = field.get_prep_value(value.value if isinstance(value, Enum) else value)
        if isinstance(value, (date, UUID)):
            return format_part(value)
        if isinstance(value, Decimal):
            return str(value)
        if value is None or isinstance(value, (bool, int, float, str)):
            return value
        raise ImproperlyConfigured(f"value={value!r} of field={field} must be a constant or NOW")


def split_lookup(lookup: str) -> tuple[str, str]:
    path, _, operator = lookup.rpartition("__")
    return (path, operator) if path and operator in {*OPERATORS, "exact", "isnull"} else (lookup, "exact")
