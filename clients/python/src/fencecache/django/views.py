"""The base classes of declared views. Declare subclasses in an application's module `cache_views`."""

import hashlib
import json
import re
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import cache
from typing import Any, ClassVar

from django.core import checks
from django.core.exceptions import ImproperlyConfigured
from django.db import connections

from ..errors import RejectedError
from ..keys import format_key
from .conf import get_settings
from .key_columns import KeyPart
from .reading import read_json
from .selection import Embed, Selection
from .tenancy import check_search_path, get_configured_search_paths

Key = tuple[KeyPart, ...]

DIGEST_LENGTH = 12

declared_views: dict[str, type["BaseView"]] = {}


def compute_digest(value: Any) -> str:
    return hashlib.sha256(json.dumps(value, sort_keys=True).encode()).hexdigest()[:DIGEST_LENGTH]


def get_deployment_suffix() -> str:
    """Returns the text after the digest in installed names, which identifies a configured search_path."""
    search_paths = get_configured_search_paths(connections[get_settings().database].settings_dict)
    return f"-{compute_digest(search_paths)}" if search_paths else ""


def parse_deployment_suffix(installed_name: str) -> str:
    return installed_name.partition("@")[2][DIGEST_LENGTH:]


class BaseView:
    model: ClassVar[Any]
    name: ClassVar[str]
    has_explicit_name: ClassVar[bool]
    key: ClassVar[Sequence[str]] = ("pk",)
    fields: ClassVar[Sequence[str] | None] = None
    where: ClassVar[Mapping[str, Any] | None] = None
    order_by: ClassVar[Sequence[str] | None] = None
    reference: ClassVar[Mapping[str, type["View"]]] = {}
    is_list: ClassVar[bool]

    def __init_subclass__(cls) -> None:
        if not hasattr(cls, "model"):
            return
        cls.has_explicit_name = bool(vars(cls).get("name"))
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
    @cache
    def get_installed_name(cls) -> str:
        """Returns NAME@DIGEST, which denotes only this definition and those of the views that it references."""
        return f"{cls.name}@{compute_digest(cls.describe_view())}{get_deployment_suffix()}"

    @classmethod
    def _parse_key(cls, arguments: Mapping[str, Any]) -> Key | None:
        """Returns None if no row can have the key."""
        if set(arguments) != set(cls.key):
            raise TypeError(f"{cls.__name__} takes the key {list(cls.key)}, but got {list(arguments)}")
        parts = [column.parse_argument(arguments[column.path]) for column in cls.get_selection().key_columns]
        return None if None in parts else tuple(filter(None, parts))

    @classmethod
    def _read_values(cls, keys: Iterable[Key], *page: int) -> list[Any]:
        name = cls.get_installed_name()
        cache_keys = [format_key(name, *(part.text for part in key), *page) for key in keys]
        table_names = cls.get_selection().table_names
        check_search_path(connections[get_settings().database], name, table_names)
        try:
            values = read_json(cache_keys, table_names)
        except RejectedError as error:
            error.add_note(f"`manage.py fencecache check` tells whether view={name} is installed.")
            raise
        if cls.is_list and None in values:
            raise RejectedError(f"keys={cache_keys} are not valid for view={name}, since a list is never absent")
        return values

    @classmethod
    def _query_rows(cls, key: Key) -> Any:
        return cls.get_selection().create_query({path: part.value for path, part in zip(cls.key, key)})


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
    def _read_instances(cls, keys: list[Key]) -> list[Any]:
        selection = cls.get_selection()
        selection.check_orm_context()
        if get_settings().url is not None:
            return [selection.decode_instance(row) for row in cls._read_values(keys) if row is not None]
        query = selection.create_query(
            {f"{path}__in": [key[index].value for key in keys] for index, path in enumerate(cls.key)})
        found = {
            cls._parse_key({column.path: getattr(row, column.model_field.attname) for column in selection.key_columns}):
            row for row in selection.load_instances(query)
        }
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
        cls.get_selection().check_orm_context()
        key = cls._parse_key(key_arguments)
        if key is None:
            return []
        if get_settings().url is None:
            return cls.get_selection().load_instances(cls._query_rows(key)[:cls.limit])
        return [cls.get_selection().decode_instance(row) for row in cls._read_values([key])[0]]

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
        cls.get_selection().check_orm_context()
        key = cls._parse_key(key_arguments)
        if key is None:
            return Page([], 0)
        if get_settings().url is None:
            query = cls._query_rows(key)
            items = cls.get_selection().load_instances(query[(page - 1) * cls.page_size:page * cls.page_size])
            return Page(items, query.count())
        value = cls._read_values([key], page)[0]
        return Page([cls.get_selection().decode_instance(row) for row in value["items"]], value["total_count"])

    @classmethod
    def describe_view(cls) -> dict[str, Any]:
        return super().describe_view() | {"list": True, "page_size": cls.page_size, "max_pages": cls.max_pages}


def describe_views() -> dict[str, Any]:
    """Returns this release's views by installed name. Other programs read a view under its explicit `name`."""
    return {
        name: view.describe_view()
        for view in declared_views.values()
        for name in [view.get_installed_name(), *([view.name] if view.has_explicit_name else [])]
    }


def check_views(**_: Any) -> list[Any]:
    errors = []
    for view in declared_views.values():
        try:
            view.describe_view()
            view.get_selection().check_orm_context()
        except ImproperlyConfigured as error:
            errors.append(checks.Error(str(error), obj=view, id="fencecache.E001"))
    return errors
