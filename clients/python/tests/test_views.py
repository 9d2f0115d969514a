"""Each view must return what the ORM returns."""

from collections.abc import Callable, Iterator
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from typing import Any
from unittest import mock
from uuid import uuid4

import pytest
from django.core.exceptions import ImproperlyConfigured
from django.db import DataError, connection
from django.db.models import F
from django.db.models.lookups import IExact
from django.test.utils import CaptureQueriesContext, override_settings, register_lookup
from shop.cache_views import CategoryListing, Menu, ProductBySlug, ProductPage, SampleRow, SellerCard, SellerProducts
from shop.models import Category, Image, Item, Placement, Product, Sample, Seller

from fencecache import RejectedError
from fencecache.django import NOW, ListView, View, open_scope
from fencecache.django.columns import create_converter, localize_constant
from fencecache.django.views import check_views, declared_views


@pytest.fixture(autouse=True)
def read_own_writes() -> Iterator[None]:
    with open_scope():
        yield


def read_both_sources(read: Callable[[], Any]) -> Any:
    """Returns the result of `read`, which must be the same from the cache, with no SQL, and from the database."""
    with CaptureQueriesContext(connection) as queries:
        cached = read()
    assert list(queries) == []
    with override_settings(FENCECACHE={"URL": None}):
        assert read() == cached
    return cached


def describe_product(product: Product) -> tuple[Any, ...]:
    images = [(image.file.name, image.product.pk) for image in product.images.all()]
    return product.title, product.price, product.seller and product.seller.name, images


def test_returns_instance_with_relations() -> None:
    seller = Seller.objects.create(name="Acme")
    price = Decimal("12345678901234567890123.45")
    product = Product.objects.create(seller=seller, slug="lamp", title='La"mp', price=price)
    orphan = Product.objects.create(slug="orphan", title="Orphan", price=1)
    for rank in 1, 3, 2:
        Image.objects.create(product=product, file=f"{rank}.png", rank=rank)

    assert read_both_sources(lambda: describe_product(ProductPage.get(pk=f"00{product.pk}"))) == (
        'La"mp', price, "Acme", [("3.png", product.pk), ("2.png", product.pk), ("1.png", product.pk)])
    assert read_both_sources(lambda: ProductPage.get_many([orphan.pk, -1, "x", product.pk])) == [orphan, product]
    assert read_both_sources(lambda: describe_product(ProductPage.get(pk=orphan.pk))) == ("Orphan", 1, None, [])
    assert SellerCard.get(pk=seller.pk).get_deferred_fields() == {"password"}


def test_treats_filtered_row_as_absent() -> None:
    Product.objects.create(slug="hidden", title="Hidden", price=1, is_active=False)
    assert read_both_sources(lambda: ProductBySlug.get_many(["hidden", "nul\0"])) == []
    with pytest.raises(Product.DoesNotExist):
        ProductBySlug.get(slug="hidden")


@pytest.mark.parametrize("values", [
    {},
    {
        "address": "2001:db8::1", "big_integer": 2**63 - 1, "binary": b"\0\xff", "boolean": False,
        "date": date(1, 2, 3), "decimal": Decimal("1.00000000000000000001"), "decimals": [[Decimal("1.10"), None]],
        "document": {"a": [1.5, 1.0, 2**70, None, "é"]}, "duration": timedelta(days=400, seconds=1, microseconds=5),
        "floating_point": 0.1, "tags": "a,b", "time": time(1, 2, 3, 400), "uuid": uuid4(),
    },
    {"address": "10.0.0.1", "decimal": 0, "document": "text", "duration": -timedelta(hours=1), "floating_point": 1e300},
    {"document": [], "duration": timedelta(0), "floating_point": float("-inf"), "binary": b""},
    {"document": 0, "duration": timedelta(days=-3, hours=2), "floating_point": 2.0},
])
def test_converts_columns_like_the_orm(values: dict[str, Any]) -> None:
    key = {"name": f"a:%3A {uuid4()}", "time_key": datetime(2026, 3, 1, 9, 30, 0, 250000, timezone(timedelta(hours=2)))}
    Sample.objects.create(**key, **values)
    read_both_sources(lambda: {name: repr(each) for name, each in vars(SampleRow.get(**key)).items() if name[0] != "_"})


def test_lists_and_pages() -> None:
    seller = Seller.objects.create(name="Lister")
    category = Category.objects.create(name="Lamps")
    Category.objects.create(name="Chairs")
    products = [
        Product.objects.create(seller=seller, slug=f"listed{index}", title="Lamp", price=index % 7)
        for index in range(10)
    ]
    Placement.objects.bulk_create(Placement(category=category, product=product) for product in products)
    Product.objects.filter(slug="listed1").update(is_active=False)
    Product.objects.filter(slug="listed2").update(published_at=datetime(2999, 1, 1, tzinfo=timezone.utc))

    def read_page(number: int) -> tuple[int, list[str]]:
        page = CategoryListing.get(category=category, page=number)
        return page.total_count, [placement.product.slug for placement in page.items]

    assert read_both_sources(lambda: read_page(1)) == (6, ["listed8", "listed9", "listed3", "listed4"])
    assert read_both_sources(lambda: read_page(2)) == (6, ["listed5", "listed6"])
    assert read_both_sources(lambda: read_page(3)) == (6, [])
    assert len(CategoryListing.get(category=category, page="2").items) == 2
    with pytest.raises(Placement.DoesNotExist):
        CategoryListing.get(category=category, page="last")
    assert read_both_sources(lambda: SellerProducts.get(seller=seller.pk)) == products[6:3:-1]
    assert read_both_sources(lambda: [each.name for each in Menu.get()]) == ["Chairs", "Lamps"]


@pytest.mark.parametrize("base, attributes, message", [
    (View, {"fields": ["titel"]}, "titel"),
    (View, {"embed": ["pictures"]}, r"embed='pictures'.*images"),
    (View, {"reference": {"seller": ProductPage}}, "reference='seller' needs a View"),
    (View, {"where": {"title__icontains": "a"}}, "title__icontains"),
    (View, {"where": {"price__range": (1, 2)}}, "unsupported lookup"),
    (View, {"where": {"title": NOW}}, "needs constants"),
    (View, {"where": {"title": F("slug")}}, "needs constants"),
    (View, {"where": {"seller__in": Seller.objects.all()}}, "needs constants"),
    (View, {"where": {"seller__in": iter([1])}}, "iterator"),
    (View, {"where": {"seller__in": [None]}}, "no row or all rows"),
    (View, {"where": {"pk__gt": "x"}}, "is invalid"),
    (View, {"where": {"pk__gt": 5, "id__gt": 1}}, "repeats an operator"),
    (View, {"model": Item, "where": {"document": None}}, "compares JSON"),
    (ListView, {"order_by": ["images"]}, "path='images'"),
    (ListView, {"order_by": [F("price").desc(nulls_last=True)]}, "only the names of fields"),
    (ListView, {"model": Item, "order_by": ["-shelf"]}, "shelf_id"),
])
def test_names_invalid_field(base: type, attributes: dict[str, Any], message: str) -> None:
    view: Any = type("Invalid", (base,), {"model": Product, **attributes})
    try:
        with pytest.raises(ImproperlyConfigured, match=message):
            view.describe_view()
        assert [error.obj for error in check_views()] == [view]
    finally:
        del declared_views["invalid"]


@pytest.mark.parametrize("attributes", [{"key": ["slug"]}, {"where": {"slug": "a"}}])
def test_refuses_field_with_own_lookup(attributes: dict[str, Any]) -> None:
    with register_lookup(Product._meta.get_field("slug"), IExact, lookup_name="exact"):
        test_names_invalid_field(View, attributes, "lookup=IExact")


def test_refuses_date_comparison_with_now_outside_utc() -> None:
    with override_settings(USE_TZ=False):
        test_names_invalid_field(View, {"model": Item, "where": {"day__lte": NOW}}, "needs a UTC connection")


def test_digest_covers_referenced_view() -> None:
    def get_digest(seller_fields: list[str]) -> str:
        try:
            seller = type("Target", (View,), {"model": Seller, "fields": seller_fields})
            view: Any = type("Referrer", (View,), {"model": Product, "reference": {"seller": seller}})
            return str(view.get_installed_name())
        finally:
            del declared_views["target"], declared_views["referrer"]

    assert get_digest(["name"]) == get_digest(["name"]) != get_digest(["password"])


def test_refuses_absent_list() -> None:
    with mock.patch("fencecache.django.views.read_json", return_value=[None]):
        for read in Menu.get, lambda: CategoryListing.get(category=1):
            with pytest.raises(RejectedError, match="never absent"):
                read()


@pytest.mark.parametrize("name, value", [("score", Decimal("3.5")), ("flag", "false"), ("label", 5)])
def test_refuses_value_of_retyped_column(name: str, value: Any) -> None:
    with pytest.raises(DataError, match=f"shop.Item.{name}"):
        create_converter(Item._meta.get_field(name), connection)(value)


@pytest.mark.parametrize("value", [datetime(2026, 3, 29, 2, 30), datetime(2026, 10, 25, 2, 30)])
def test_localizes_naive_time_like_the_database(value: datetime) -> None:
    with connection.cursor() as cursor:
        cursor.execute("SELECT %s::timestamp AT TIME ZONE 'Europe/Berlin'", [value])
        [expected] = cursor.fetchone()
    with override_settings(TIME_ZONE="Europe/Berlin"):
        assert localize_constant(value) == expected
