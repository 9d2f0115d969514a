"""The base classes of declared views. Declare subclasses in an application's module `cache_views`."""

import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from typing import Any, ClassVar

from django.core import checks
from django.core.exceptions import ImproperlyConfigured, ValidationError
from django.db import connections
from django.db.models import Model

from ..keys import format_key
from .conf import get_settings
from .reading import read_json
from .selection import Embed, Selection

declared_views: dict[str, type["BaseView"]] = {}


class BaseView:
    model: ClassVar[Any]
    name: ClassVar[str]
    key: ClassVar[Sequence[str]] = ("pk",)
    fields: ClassVar[Sequence[str] | None] = None
    where: ClassVar[Mapping[str, Any] | None] = None
    order_by: ClassVar[Sequence[str] | None] = None
    reference: ClassVar[Mapping[str, type["View"]]] = {}
    is_list: ClassVar[bool]

    def __init_subclass__(cls) -> None:
        if not hasattr(cls, "model"):
            return
        cls.name = vars(cls).get("name") or re.sub(r"(?<=[a-z0-9])(?=[A-Z])", "_", cls.__name__).lower()
        other = declared_views.setdefault(cls.name, cls)
        if other is not cls:
            raise ImproperlyConfigured(f"{cls} and {other} both have name={cls.name!r}; set `name` in one")

    @classmethod
    @cache
    def get_selection(cls) -> Selection:
        return Selection(cls.model, cls, connections[get_settings().database], cls.key, cls.is_list)

    @classmethod
    def describe_view(cls) -> dict[str, Any]:
        """Returns this view's entry in a views file."""
        return cls.get_selection().definition

    @classmethod
    def _parse_key(cls, arguments: Mapping[str, Any]) -> tuple[Any, ...] | None:
        """Returns the key's values as the fields' types, or None if no row can have them."""
        if set(arguments) != set(cls.key):
            raise TypeError(f"{cls.__name__} takes the key {list(cls.key)}, but got {list(arguments)}")
        values = []
        for path, field in zip(cls.key, cls.get_selection().key_fields):
            value = arguments[path]
            if isinstance(value, Model) and field.is_relation:
                value = getattr(value, field.target_field.attname)
            try:
                value = field.to_python(value)
            except ValidationError:
                return None
            if value is None or (isinstance(value, str) and "\0" in value):
                return None
            values.append(value)
        return tuple(values)

    @classmethod
    def _format_key(cls, key: tuple[Any, ...], *page: int) -> str:
        parts = [field.get_prep_value(value) for field, value in zip(cls.get_selection().key_fields, key)]
        return format_key(cls.name, *parts, *page)

    @classmethod
    def _read_values(cls, keys: Iterable[tuple[Any, ...]], *page: int) -> list[Any]:
        return read_json([cls._format_key(key, *page) for key in keys], cls.get_selection().table_names)

    @classmethod
    def _query_rows(cls, key: tuple[Any, ...]) -> Any:
        return cls.get_selection().create_query(dict(zip(cls.key, key)))


class View(BaseView):
    """One row for each key."""

    embed: ClassVar[Sequence[str | Embed]] = ()
    is_list = False

    @classmethod
    def get(cls, **key_arguments: Any) -> Any:
        """Returns an instance of the model, or raises its DoesNotExist."""
        key = cls._parse_key(key_arguments)
        instances = [] if key is None else cls._read_instances([key])
        if not instances:
            raise cls.model.DoesNotExist(f"{cls.__name__} has no row with {key_arguments}")
        return instances[0]

    @classmethod
    def get_many(cls, values: Iterable[Any]) -> list[Any]:
        """Returns the instances that exist, in order, after one round trip. A key of several fields is a tuple."""
        keys = [
            cls._parse_key(dict(zip(cls.key, value if len(cls.key) > 1 else [value], strict=True))) for value in values
        ]
        return cls._read_instances(list(dict.fromkeys(key for key in keys if key is not None)))

    @classmethod
    def _read_instances(cls, keys: list[tuple[Any, ...]]) -> list[Any]:
        selection = cls.get_selection()
        if get_settings().url is not None:
            return [selection.decode_instance(row) for row in cls._read_values(keys) if row is not None]
        query = selection.create_query(
            {f"{path}__in": {key[index] for key in keys} for index, path in enumerate(cls.key)})
        found = {tuple(getattr(row, field.attname) for field in selection.key_fields): row for row in query}
        return [found[key] for key in keys if key in found]

    @classmethod
    def describe_view(cls) -> dict[str, Any]:
        if any("__" in path for path in cls.key):
            raise ImproperlyConfigured(f"key={list(cls.key)} of a View must have the model's own fields")
        return super().describe_view()


class ListView(BaseView):
    """The first `limit` rows with each key."""

    key = ()
    limit: ClassVar[int | None] = None
    is_list = True

    @classmethod
    def get(cls, **key_arguments: Any) -> list[Any]:
        key = cls._parse_key(key_arguments)
        if key is None:
            return []
        if get_settings().url is None:
            return list(cls._query_rows(key)[:cls.limit])
        return [cls.get_selection().decode_instance(row) for row in cls._read_values([key])[0] or []]

    @classmethod
    def describe_view(cls) -> dict[str, Any]:
        return super().describe_view() | {"list": True} | ({} if cls.limit is None else {"limit": cls.limit})


@dataclass(frozen=True)
class Page:
    items: list[Any]
    total_count: int


class PagedView(BaseView):
    """The rows with each key in pages, and their count."""

    key = ()
    page_size: ClassVar[int] = 24
    max_pages: ClassVar[int] = 20
    is_list = True

    @classmethod
    def get(cls, page: int | str = 1, **key_arguments: Any) -> Page:
        """Returns a page, counted from 1. Any other `page`, or one beyond `max_pages`, raises DoesNotExist."""
        if not re.fullmatch("[1-9][0-9]{0,8}", str(page)) or int(page) > cls.max_pages:
            raise cls.model.DoesNotExist(
                f"page={page!r} of {cls.__name__} must be from 1 to max_pages={cls.max_pages}")
        return cls._read_page(int(page), key_arguments)

    @classmethod
    def _read_page(cls, page: int, key_arguments: dict[str, Any]) -> Page:
        key = cls._parse_key(key_arguments)
        if key is None:
            return Page([], 0)
        if get_settings().url is None:
            query = cls._query_rows(key)
            return Page(list(query[(page - 1) * cls.page_size:page * cls.page_size]), query.count())
        value = cls._read_values([key], page)[0] or {"items": [], "total_count": 0}
        return Page([cls.get_selection().decode_instance(row) for row in value["items"]], value["total_count"])

    @classmethod
    def describe_view(cls) -> dict[str, Any]:
        return super().describe_view() | {"list": True, "page_size": cls.page_size, "max_pages": cls.max_pages}


def check_views(**_: Any) -> list[Any]:
    errors = []
    for view in declared_views.values():
        try:
            view.describe_view()
        except ImproperlyConfigured as error:
            errors.append(checks.Error(str(error), obj=view, id="fencecache.E001"))
    return errors
