"""The views that test_orm_equivalence.py compares with the ORM."""

from datetime import date, datetime, timezone
from decimal import Decimal
from typing import Any
from uuid import UUID

from fencecache.django import NOW, Embed, ListView, PagedView, View

from .models import Item, Shelf

TIME = datetime(2026, 3, 1, 20, 30, 0, 250000, timezone.utc)
FILTERS: list[dict[str, Any]] = [
    {"score__gte": 3.5},
    {"score__lt": 3.5, "score__gt": -1.5},
    {"score__lte": "3", "twice__gte": 0.5},
    {"score__in": {4, "3", None}},
    {"amount__gt": 1},
    {"ratio__gt": 0.1, "price__lte": 19.9},
    {"price": Decimal("1E+2")},
    {"label": "now"},
    {"label__in": ["", "it's", 5]},
    {"code": "ab ", "flag": 1},
    {"label": None, "document__isnull": True},
    {"day__gte": TIME, "uuid": UUID(int=1).hex},
    {"time__gt": "2026-03-02 02:00:00.25", "time__lte": NOW},
    {"time__lt": date(2026, 3, 2), "day__lt": NOW},
    {"shelf__name": "A", "shelf__isnull": False},
]
ORDERINGS = [["-score", "label"], ["flag", "-time"], ["shelf__name", "-ratio"], ["-shelf_id", "price", "-pk"]]
KEYS = [
    ["shelf"], ["score"], ["twice"], ["amount"], ["label"], ["code"], ["email"], ["flag"], ["day"], ["time"], ["uuid"],
    ["shelf__email", "code"],
]


def declare_view(name: str, base: type, **attributes: Any) -> Any:
    return type(name, (base,), {"model": Item, "limit": 100, **attributes})


FILTERED = [
    declare_view(f"Filtered{index}", ListView, key=["shelf"], where=where) for index, where in enumerate(FILTERS)]
ORDERED = [
    declare_view(f"Ordered{index}", PagedView, order_by=order_by, page_size=4, where={"shelf__isnull": False})
    for index, order_by in enumerate(ORDERINGS)
]
KEYED = [declare_view(f"Keyed{index}", ListView, key=key) for index, key in enumerate(KEYS)]


class ItemsByLabel(PagedView):
    model = Item
    key = ["label"]


class ShelfByEmail(View):
    model = Shelf
    key = ["email"]


class ListedShelf(View):
    model = Shelf
    where = {"pk__in": [0]}


class ShelfPage(View):
    model = Shelf
    embed = [Embed("items", where={"score__gt": 0}, order_by=["-score"])]


class ShelfWithScores(View):
    model = Shelf
    embed = [Embed("items", fields=["score"])]
