"""Compares each source of a view's values with a query that an application would write for the ORM."""

import pickle
from collections.abc import Iterable, Iterator
from contextlib import ExitStack
from datetime import date, datetime, timedelta
from decimal import Decimal
from itertools import product
from random import Random
from typing import Any
from uuid import UUID
from zoneinfo import ZoneInfo

import pytest
from django.db import transaction
from django.db.models import Count, F, Prefetch
from django.db.models.expressions import RawSQL
from django.test.utils import override_settings
from proxy import reserve_closed_port
from shop.generated_views import (
    FILTERED, KEYED, ORDERED, TIME, ItemsByLabel, ListedShelf, ShelfByEmail, ShelfPage, ShelfWithScores)
from shop.models import Item, Seller, Shelf

from fencecache.django import open_scope

pytestmark = pytest.mark.filterwarnings("ignore:.*naive datetime")

DOCUMENTS = ['{"price": 19.90, "rate": 0.123456789012345678, "small": 1e-9, "é\\"": [1e30, null, true]}', '"text"']
VALUES: dict[str, list[Any]] = {
    "score": [-2, -1, 0, 3, 4],
    "amount": [1, 2],
    "ratio": [0.1, 0.2, -1e300],
    "price": [Decimal("19.90"), 100, Decimal("19.91")],
    "label": ["", "now", "it's", "5", "50%: a", "Now "],
    "code": ["ab", "ab  ", " ab", ""],
    "email": ["Ann@Shop", "ÉMILE", "émile", "IDA", "ΟΔΟΣ", "İz"],
    "flag": [True, False],
    "day": [date(2026, 3, 1), date(2026, 3, 2), date(999, 1, 1), date(2999, 1, 1)],
    "time": [TIME, TIME + timedelta(microseconds=1), TIME - timedelta(hours=3), TIME.replace(year=2999)],
    "uuid": [UUID(int=1), UUID(int=2**127)],
    "document": [RawSQL("%s::jsonb", [text]) for text in DOCUMENTS],
}
# Other spellings of the stored values, and values that no row has.
ARGUMENTS: dict[str, list[Any]] = {
    "shelf": [0, 2**70],
    "score": ["003", 3.0, 3.5, True, Decimal(4), 2**40, -2**70],
    "twice": [6, "08"],
    "label": [5, "NOW"],
    "code": ["ab    ", "   "],
    "email": ["ann@shop", "ANN@SHOP", "Émile", "ida", "οδος", "iz"],
    "flag": [1, "False"],
    "day": ["2026-03-02", TIME],
    "time": [TIME.astimezone(ZoneInfo("Asia/Tokyo")), "2026-03-02 02:00:00.25", datetime(2026, 3, 2, 2, 0, 0, 250000)],
    "uuid": [1, UUID(int=2**127).hex.upper()],
    "shelf__email": ["Ann@Shop", "ann@SHOP", "other"],
}


@pytest.fixture(name="shelves", scope="module")
def create_rows() -> list[Shelf]:
    random = Random(1)
    shelves = [Shelf.objects.create(name="A", email="Ann@Shop"), Shelf.objects.create(name="b", email="IDA")]
    Item.objects.bulk_create(
        Item(shelf=random.choice([*shelves, shelves[0], None]),
             **{name: random.choice([*values, None]) for name, values in VALUES.items()})
        for _ in range(120))
    Item.objects.filter(pk__in=Item.objects.filter(label=None).values("pk")[:9]).update(
        document=RawSQL("NULL::jsonb", []))
    return shelves


@pytest.fixture(autouse=True, params=["cache", "fallback", "transaction", "orm"])
def select_source(request: pytest.FixtureRequest, shelves: list[Shelf]) -> Iterator[None]:
    with ExitStack() as stack:
        if request.param == "fallback":
            url = stack.enter_context(reserve_closed_port())
            stack.enter_context(override_settings(FENCECACHE={"URL": url, "MAX_FALLBACK_READS": 1}))
        elif request.param == "orm":
            stack.enter_context(override_settings(FENCECACHE={"URL": None}))
        stack.enter_context(open_scope()).record_write()
        if request.param == "transaction":
            stack.enter_context(transaction.atomic())
            Seller.objects.filter(pk=0).update(name="Unrelated")
        yield


def describe_rows(rows: Iterable[Any]) -> list[dict[str, str]]:
    return [{name: repr(value) for name, value in vars(row).items() if name[0] != "_"} for row in rows]


def test_filters(shelves: list[Shelf]) -> None:
    for view in FILTERED:
        query = Item.objects.filter(**view.where).order_by("pk")
        assert 0 < query.filter(shelf__in=shelves).count() < Item.objects.filter(shelf__in=shelves).count(), view.where
        for shelf in shelves:
            assert describe_rows(view.get(shelf=shelf)) == describe_rows(query.filter(shelf=shelf)), view.where


def test_orderings() -> None:
    for view, number in product(ORDERED, [1, 2, 11, 20]):
        query = Item.objects.filter(**view.where).order_by(*view.order_by, "pk")
        page = view.get(page=number)
        assert (page.items, page.total_count) == (list(query[4 * number - 4:4 * number]), query.count()), view.order_by


def test_keys(shelves: list[Shelf]) -> None:
    stored_values = VALUES | {"shelf": [*shelves, str(shelves[0].pk)]}
    for view in KEYED:
        for values in product(*(stored_values.get(path, []) + ARGUMENTS.get(path, []) for path in view.key)):
            key = dict(zip(view.key, values))
            assert view.get(**key) == list(Item.objects.filter(**key).order_by("pk")), key
    for label in VALUES["label"]:
        assert ItemsByLabel.get(label=label).items == list(Item.objects.filter(label=label).order_by("pk")[:24])
    assert ShelfByEmail.get_many(["ida", "other", "ANN@shop", "Ida"]) == shelves[::-1]
    assert ListedShelf.get_many([shelves[0].pk]) == []


def test_queries_that_derive_from_an_embed(shelves: list[Shelf]) -> None:
    def describe_items(shelf: Shelf) -> list[Any]:
        items = shelf.items
        queries = items.all(), items.order_by("pk"), items.filter(flag=False), items.all().select_flagged()
        return [items.first(), items.last(), items.count(), *map(describe_rows, queries)]

    prefetch = Prefetch("items", Item.objects.filter(score__gt=0).order_by("-score", "pk"))
    expected = describe_items(Shelf.objects.prefetch_related(prefetch).get(pk=shelves[0].pk))
    shelf = ShelfPage.get(pk=shelves[0].pk)
    assert describe_items(shelf) == describe_items(pickle.loads(pickle.dumps(shelf))) == expected


@pytest.mark.parametrize("view, where", [(ShelfWithScores, {}), (ShelfPage, {"score__gt": 0})])
def test_aggregates_embed_like_its_related_manager(shelves: list[Shelf], view: Any, where: dict[str, Any]) -> None:
    def describe_items(items: Any) -> list[Any]:
        return [
            *(dict(items.values_list(name).annotate(Count("pk"))) for name in ["flag", "score"]),
            *(sorted(map(repr, items.values_list(name).distinct())) for name in ["flag", "score"]),
            items.filter(percent__gt=75).count(),
            {item.pk: item.shelf.name for item in items.select_related("shelf").distinct()},
            {item.pk: item.row_count for item in items.annotate(row_count=Count("shelf__items"))},
        ]

    assert describe_items(view.get(pk=shelves[0].pk).items) == describe_items(shelves[0].items.filter(**where))


def test_keeps_order_of_embed_if_groups_have_primary_key(shelves: list[Shelf]) -> None:
    def list_rows(items: Any) -> list[Any]:
        counted = items.annotate(row_count=Count("shelf__items"))
        return [list(counted.values_list("label", "row_count")), list(items.values_list("pk", "flag").distinct())]

    expected = list_rows(shelves[0].items.filter(score__gt=0).order_by("-score", "pk"))
    assert list_rows(ShelfPage.get(pk=shelves[0].pk).items) == expected


@pytest.mark.parametrize("derive_query", [
    pytest.param(lambda items: items.values_list("label").distinct("score"), id="distinct_on"),
    pytest.param(lambda items: items.values("label", key=F("pk")).distinct(), id="distinct_key_alias"),
    pytest.param(lambda items: items.values("label", key=F("pk")).annotate(Count("shelf__items")), id="group_by_alias"),
])
def test_keeps_order_of_embed_with_distinct_on_or_key_alias(shelves: list[Shelf], derive_query: Any) -> None:
    expected = list(derive_query(shelves[0].items.filter(score__gt=0).order_by("-score", "pk")))
    assert list(derive_query(ShelfPage.get(pk=shelves[0].pk).items)) == expected


@pytest.mark.parametrize("derive_query", [
    pytest.param(lambda items: items.values(points=F("score")).distinct(), id="distinct"),
    pytest.param(lambda items: items.values(points=F("score")).annotate(Count("pk")), id="group_by"),
])
def test_sorts_merged_rows_of_embed_by_selected_column(shelves: list[Shelf], derive_query: Any) -> None:
    expected = list(derive_query(shelves[0].items.filter(score__gt=0).order_by("-score")))
    assert len(expected) > 1
    assert list(derive_query(ShelfPage.get(pk=shelves[0].pk).items)) == expected


def test_counts_slice_of_grouped_embed(shelves: list[Shelf]) -> None:
    items = ShelfPage.get(pk=shelves[0].pk).items
    assert items.values("flag").annotate(row_count=Count("pk")).values_list("row_count")[:1].count() == 1


def test_matches_no_row_for_argument_that_field_cannot_parse() -> None:
    assert [KEYED[0].get(shelf=argument) for argument in ["x", object()]] == [[], []]


def test_refuses_argument_that_no_key_expresses() -> None:
    by_shelf, by_label = KEYED[0], KEYED[4]
    for argument, message in (None, "shelf=None"), (Shelf(), "is None"), (Seller(pk=1), "shop.Seller"):
        with pytest.raises((TypeError, ValueError), match=message):
            by_shelf.get(shelf=argument)
    with pytest.raises(TypeError, match="must be a value"):
        by_label.get(label=F("code"))
    with pytest.raises(ValueError, match="label=None"):
        ItemsByLabel.get(label=None)
