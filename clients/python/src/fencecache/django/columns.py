"""Converts a column's JSON to the value that the ORM would have loaded."""

import json
import re
from collections.abc import Callable
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID

from django.conf import settings
from django.core.exceptions import ImproperlyConfigured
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


def parse_timestamp(text: str) -> datetime:
    value = datetime.fromisoformat(text)
    return value if settings.USE_TZ else value.astimezone(timezone.get_default_timezone()).replace(tzinfo=None)


# From a JSON value other than null to what the driver returns, by SQL type without its modifiers.
DRIVER_CONVERTERS: dict[str, Converter] = {
    **dict.fromkeys(["smallint", "integer", "bigint", "smallserial", "serial", "bigserial"], int),
    **dict.fromkeys(["varchar", "char", "text", "citext", "inet"], str),
    "boolean": bool,
    "bytea": lambda text: bytes.fromhex(text.removeprefix("\\x")),
    "date": date.fromisoformat,
    "double precision": float,
    "interval": parse_interval,
    "jsonb": lambda value: json.dumps(value, default=float),
    "numeric": Decimal,
    "time": time.fromisoformat,
    "timestamp with time zone": parse_timestamp,
    "uuid": UUID,
}


def create_converter(field: Any, connection: Any) -> Converter:
    """Returns a function that ends with the field's own `from_db_value`, so custom fields work too."""
    sql_type = field.db_type(connection)
    element_type = sql_type.partition("(")[0].partition("[")[0]
    if element_type not in DRIVER_CONVERTERS or sql_type.startswith("jsonb["):
        raise ImproperlyConfigured(f"field={field} has the unsupported type {sql_type}; leave it out of `fields`")
    convert_element = DRIVER_CONVERTERS[element_type]
    column = field.get_col(field.model._meta.db_table)
    field_converters = connection.ops.get_db_converters(column) + column.get_db_converters(connection)
    is_array = sql_type.endswith("]")

    def convert_for_driver(value: Any) -> Any:
        if is_array and isinstance(value, list):
            return [convert_for_driver(element) for element in value]
        return None if value is None else convert_element(value)

    def convert_value(value: Any) -> Any:
        value = convert_for_driver(value)
        for convert in field_converters:
            value = convert(value, column, connection)
        return value

    return convert_value
