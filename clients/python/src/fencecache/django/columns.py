"""Converts a column's JSON to the value that the ORM would have loaded."""

import json
import re
from collections.abc import Callable
from datetime import UTC, date, datetime, time, timedelta, tzinfo
from decimal import Decimal
from functools import partial
from typing import Any
from uuid import UUID

from django.core.exceptions import ImproperlyConfigured
from django.db import DataError
from django.db.models import Field
from django.utils import timezone

Converter = Callable[[Any], Any]

# PostgreSQL's ISO 8601 form signs each component, which Django's parser does not accept.
INTERVAL = re.compile(r"P(?:(-?\d+)Y)?(?:(-?\d+)M)?(?:(-?\d+)D)?(?:T(?:(-?\d+)H)?(?:(-?\d+)M)?(?:(-?[\d.]+)S)?)?")


def parse_interval(text: str) -> timedelta:
    """Like psycopg, counts a year as 365 days and a month as 30."""
    match = INTERVAL.fullmatch(text)
    if match is None:
        raise ValueError(f"interval={text!r} is not finite")
    years, months, days, hours, minutes, seconds = (float(component or 0) for component in match.groups())
    return timedelta(days=365 * years + 30 * months + days, hours=hours, minutes=minutes, seconds=seconds)


def parse_timestamp(text: str, zone: tzinfo | None) -> datetime:
    """Like the driver, returns the time in the connection's `zone`, which is None without USE_TZ."""
    value = datetime.fromisoformat(text)
    if value.tzinfo is None:
        return value
    return value.astimezone(zone) if zone else value.astimezone(timezone.get_default_timezone()).replace(tzinfo=None)


def localize_constant(value: Any) -> Any:
    """Gives a naive datetime the connection's zone. Of two possible instants, PostgreSQL takes the later."""
    if not isinstance(value, datetime) or value.tzinfo is not None:
        return value
    zone = timezone.get_default_timezone()
    return max(value.replace(tzinfo=zone, fold=fold).astimezone(UTC) for fold in (0, 1))


def format_jsonb(value: Any) -> str:
    """Returns the text that PostgreSQL prints. The module json would round or quote a Decimal."""
    if isinstance(value, Decimal):
        return format(value, "f")
    if isinstance(value, list):
        return f"[{', '.join(map(format_jsonb, value))}]"
    if isinstance(value, dict):
        members = (f"{format_jsonb(name)}: {format_jsonb(member)}" for name, member in value.items())
        return f"{{{', '.join(members)}}}"
    return json.dumps(value, ensure_ascii=False)


def require_type(expected_type: type, value: Any) -> Any:
    """A migration can have changed the column's type, and a conversion would round or misread its value."""
    if type(value) is not expected_type:
        raise TypeError(f"expected a {expected_type.__name__}, got a {type(value).__name__}")
    return value


# From a JSON value other than null to what the driver returns, by SQL type without its modifiers.
DRIVER_CONVERTERS: dict[str, Converter] = {
    **dict.fromkeys(
        ["smallint", "integer", "bigint", "smallserial", "serial", "bigserial"], partial(require_type, int)),
    **dict.fromkeys(["varchar", "char", "text", "citext", "inet"], partial(require_type, str)),
    "boolean": partial(require_type, bool),
    "bytea": lambda text: bytes.fromhex(text.removeprefix("\\x")),
    "date": date.fromisoformat,
    "double precision": float,
    "interval": parse_interval,
    "jsonb": format_jsonb,
    "numeric": Decimal,
    "time": time.fromisoformat,
    "uuid": UUID,
}


def get_base_type(field: Any, connection: Any) -> str:
    """Returns the SQL type without its modifiers and array dimensions."""
    return str(field.db_type(connection)).partition("(")[0].partition("[")[0]


def create_converter(field: Any, connection: Any) -> Converter:
    """Returns a function that ends with the field's own `from_db_value`, so custom fields work too."""
    sql_type = field.db_type(connection)
    converters = DRIVER_CONVERTERS | {"timestamp with time zone": partial(parse_timestamp, zone=connection.timezone)}
    element_type = get_base_type(field, connection)
    if element_type not in converters or sql_type.startswith("jsonb["):
        raise ImproperlyConfigured(f"field={field} has the unsupported type {sql_type}; leave it out of `fields`")
    if type(field).select_format is not Field.select_format:
        raise ImproperlyConfigured(f"field={field} selects an expression; leave it out of `fields`")
    convert_element = converters[element_type]
    column = field.get_col(field.model._meta.db_table)
    field_converters = connection.ops.get_db_converters(column) + column.get_db_converters(connection)
    is_array = sql_type.endswith("]")

    def convert_for_driver(value: Any) -> Any:
        if is_array and isinstance(value, list):
            return [convert_for_driver(element) for element in value]
        return None if value is None else convert_element(value)

    def convert_value(value: Any) -> Any:
        try:
            value = convert_for_driver(value)
        except (ArithmeticError, TypeError, ValueError) as error:
            raise DataError(f"a value of field={field} does not fit the type {sql_type}: {error}") from error
        for convert in field_converters:
            value = convert(value, column, connection)
        return value

    return convert_value
