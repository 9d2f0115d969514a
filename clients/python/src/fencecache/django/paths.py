"""Translates the ORM's lookups, such as `offer__price__gt`, to a view's columns, joins and filters."""

from collections.abc import Iterator
from datetime import date
from decimal import Decimal
from enum import Enum
from math import isfinite
from typing import Any
from uuid import UUID

from django.core.exceptions import (
    EmptyResultSet, FieldDoesNotExist, FieldError, FullResultSet, ImproperlyConfigured, ValidationError)
from django.db.models.functions import Now

from ..keys import format_part
from .columns import get_base_type, localize_constant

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
            if not relation.is_relation:
                raise ImproperlyConfigured(
                    f"path={path!r} has an unsupported lookup; `where` takes exact, isnull, {', '.join(OPERATORS)}")
            if relation.many_to_many or relation.related_model is None:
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
            condition = self._translate_condition(lookup, operator, field, value)
            if column in where:
                if not (isinstance(condition, dict) and isinstance(where[column], dict)):
                    raise ImproperlyConfigured(f"lookup={lookup!r} is a second condition beside an equality")
                if condition.keys() & where[column].keys():
                    raise ImproperlyConfigured(f"lookup={lookup!r} repeats an operator of column={column}")
                condition |= where[column]
            where[column] = condition
        return where

    def translate_ordering(self, ordering: list[str]) -> list[str]:
        sort_keys = []
        for path in ordering:
            if not isinstance(path, str):
                raise ImproperlyConfigured(f"order_by has {path!r}; it takes only the names of fields")
            column, field = self.resolve_path(path.removeprefix("-"))
            is_relation_name = field.is_relation and path.removeprefix("-").rpartition("__")[2] == field.name
            if is_relation_name and field.related_model._meta.ordering:
                raise ImproperlyConfigured(
                    f"order_by has {path!r}, which the ORM sorts by the ordering of "
                    f"model={field.related_model._meta.label}; name those fields, or {field.attname!r}")
            sort_keys.append(column + (" desc" if path.startswith("-") else ""))
        return sort_keys

    def _translate_condition(self, lookup: str, operator: str, field: Any, value: Any) -> Any:
        base_type = get_base_type(field, self._connection)
        if operator == "isnull":
            return None if value else {"!=": None}
        if base_type == "jsonb":
            raise ImproperlyConfigured(f"lookup={lookup!r} compares JSON; only `isnull` is supported")
        if operator == "exact" and value is None:
            return None
        if isinstance(value, Now) and operator not in {"exact", "in"}:
            if base_type == "date" and self._connection.timezone_name != "UTC":
                raise ImproperlyConfigured(f"lookup={lookup!r} compares a date with NOW, which needs a UTC connection")
            return {OPERATORS[operator]: "now"}
        constants = [format_constant(lookup, each) for each in self._list_parameters(lookup, operator, value)]
        if operator == "in":
            # A set's order differs between processes, and would change the view's digest.
            return {"in": sorted(constants, key=str)}
        return constants[0] if operator == "exact" else {OPERATORS[operator]: constants[0]}

    def _list_parameters(self, lookup: str, operator: str, value: Any) -> list[Any]:
        """Returns the constants of the ORM's own SQL, which for example rounds a fractional bound of an integer."""
        if isinstance(value, Iterator):
            raise ImproperlyConfigured(f"lookup={lookup!r} needs a collection, but got an iterator")
        try:
            query = self._model._base_manager.filter(**{lookup: value}).query
            condition = query.where.children[0]
            require_builtin_lookup(type(condition), operator, lookup)
            operands = condition.rhs if isinstance(condition.rhs, (list, tuple)) else [condition.rhs]
            if any(hasattr(each, "resolve_expression") for each in operands):
                raise ImproperlyConfigured(f"lookup={lookup!r} needs constants, or NOW with lt, lte, gt or gte")
            return list(condition.process_rhs(query.get_compiler(connection=self._connection), self._connection)[1])
        except (EmptyResultSet, FullResultSet) as error:
            raise ImproperlyConfigured(f"lookup={lookup!r} with value={value!r} selects no row or all rows") from error
        except (FieldError, TypeError, ValidationError, ValueError) as error:
            raise ImproperlyConfigured(f"lookup={lookup!r} is invalid: {error}") from error


def require_builtin_lookup(lookup_type: Any, operator: str, path: str) -> None:
    if lookup_type.lookup_name != operator or not lookup_type.__module__.startswith("django."):
        raise ImproperlyConfigured(f"path={path!r} uses lookup={lookup_type.__name__}, whose SQL a view cannot express")


def format_constant(lookup: str, value: Any) -> Any:
    value = localize_constant(value.value if isinstance(value, Enum) else value)
    if isinstance(value, (date, UUID)):
        return format_part(value)
    if isinstance(value, Decimal):
        return str(value)
    if isinstance(value, (bool, int, str)) or (isinstance(value, float) and isfinite(value)):
        return value
    raise ImproperlyConfigured(f"lookup={lookup!r} cannot compare with value={value!r}")


def split_lookup(lookup: str) -> tuple[str, str]:
    path, _, operator = lookup.rpartition("__")
    return (path, operator) if path and operator in {*OPERATORS, "exact", "isnull"} else (lookup, "exact")
