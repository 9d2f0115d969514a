"""Converts an argument of `get` to the part of a key that selects the same rows as the ORM's `exact`."""

from dataclasses import dataclass, field
from functools import lru_cache
from typing import Any

from django.core.exceptions import ValidationError
from django.db import connections
from django.db.models import Model

from ..keys import format_part
from .columns import get_base_type, localize_constant
from .paths import require_builtin_lookup

BIGINT_RANGE = range(-2**63, 2**63)


@dataclass(frozen=True)
class KeyPart:
    """Two parts are equal if the database finds the same rows for them."""

    text: str
    value: Any = field(compare=False)


class KeyColumn:
    def __init__(self, path: str, model_field: Any, connection: Any) -> None:
        self.path = path
        self.model_field = model_field
        self._alias = connection.alias
        # This differs for a foreign key and a generated field.
        self._value_field = model_field.get_col(model_field.model._meta.db_table).output_field
        self._base_type = get_base_type(model_field, connection)
        require_builtin_lookup(self._value_field.get_lookup("exact"), "exact", path)

    def parse_argument(self, argument: Any) -> KeyPart | None:
        """Returns None if no row can have the value, and raises if a key cannot express it."""
        if isinstance(argument, Model):
            argument = self._get_target_value(argument)
        if argument is None:
            if self.model_field.null:
                raise ValueError(
                    f"a key cannot have {self.path}=None; declare a view with where={{{self.path!r}: None}}")
            return None
        if hasattr(argument, "resolve_expression"):
            raise TypeError(f"{self.path} must be a value, but got a {type(argument).__name__}")
        try:
            value = self._value_field.to_python(argument)
        except ValidationError:
            # Such as "x" from a URL, or an AnonymousUser, for an integer.
            return None
        constant = localize_constant(self._value_field.get_db_prep_value(value, connections[self._alias]))
        text = format_part(constant)
        if "\0" in text or (isinstance(constant, int) and int(constant) not in BIGINT_RANGE):
            return None
        if self._base_type == "char":
            text = text.rstrip(" ")
        elif self._base_type == "citext":
            text = convert_to_lower_case(text, self._alias)
        return KeyPart(text, value)

    def _get_target_value(self, instance: Any) -> Any:
        if not (self.model_field.is_relation and isinstance(
                instance, self.model_field.related_model._meta.concrete_model)):
            raise TypeError(f"{self.path} cannot be an instance of model={instance._meta.label}")
        value = getattr(instance, self.model_field.target_field.attname)
        if value is None:
            raise ValueError(f"{self.path} is an instance whose {self.model_field.target_field.name} is None")
        return value


def convert_to_lower_case(text: str, alias: str) -> str:
    """Returns PostgreSQL's `lower`, which depends on the database's locale beyond ASCII and for "I"."""
    if text == text.lower() or (text.isascii() and "I" not in text):
        return text.lower()
    return query_lower_case(text, alias)


@lru_cache(maxsize=10_000)
def query_lower_case(text: str, alias: str) -> str:
    with connections[alias].cursor() as cursor:
        cursor.execute("SELECT pg_catalog.lower(%s::text)", [text])
        return str(cursor.fetchone()[0])
