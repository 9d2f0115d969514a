"""A view must not answer for a request whose ORM queries select other rows."""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any
from unittest import mock
from uuid import uuid4

import pytest
from django.core.exceptions import ImproperlyConfigured
from django.db import connection, connections, transaction
from django.db.backends.signals import connection_created
from django.db.models import Manager
from django.test.utils import CaptureQueriesContext, override_settings
from psycopg import sql
from shop.cache_views import CategoryListing, ProductBySlug, ProductPage, SellerProducts
from shop.models import Image, Product

from fencecache.django import open_scope
from fencecache.django.path_changes import ProcessState, can_change_search_path, record_distinct_statement
from fencecache.django.tenancy import is_replica


@pytest.fixture(name="product", autouse=True)
def create_product() -> Iterator[Product]:
    with open_scope():
        yield Product.objects.create(slug=str(uuid4()), price=1)
    is_replica.cache_clear()


@pytest.fixture(name="cursor")
def create_tenant_schema() -> Iterator[Any]:
    with connection.cursor() as cursor:
        cursor.execute("CREATE SCHEMA tenant; CREATE TABLE tenant.shop_seller (LIKE shop_seller)")
        yield cursor
        cursor.execute("RESET search_path; DROP SCHEMA tenant CASCADE")
    vars(connections["default"]).pop("fencecache_verified_views", None)
    ProcessState.unambiguous_views = None
    record_distinct_statement.cache_clear()


def filter_default_manager(model: Any, alias: str | None = None, **conditions: Any) -> Any:
    return mock.patch.dict(vars(model._meta), default_manager=create_manager(model, alias, conditions))


def create_manager(model: Any, alias: str | None, conditions: dict[str, Any]) -> Any:
    class FilteringManager(Manager):
        def get_queryset(self) -> Any:
            return super().get_queryset().using(alias).filter(**conditions)

    manager = FilteringManager()
    manager.model = model
    return manager


def test_refuses_filter_that_a_manager_adds_later(product: Product) -> None:
    assert ProductPage.get(pk=product.pk) == ProductBySlug.get(slug=product.slug)
    with filter_default_manager(Product, seller=7):
        for read in lambda: ProductPage.get(pk=product.pk), lambda: ProductBySlug.get(slug=product.slug):
            with pytest.raises(ImproperlyConfigured, match="shop.Product.seller"):
                read()
        assert SellerProducts.get(seller=0) == []
    with filter_default_manager(Product, is_active=True):
        assert ProductBySlug.get(slug=product.slug) == product
    with filter_default_manager(Image, rank=1), pytest.raises(ImproperlyConfigured, match="shop.Image.rank"):
        ProductPage.get(pk=product.pk)


def test_refuses_manager_of_other_database_but_not_of_mirror(product: Product) -> None:
    databases = {"replica": {"TEST": {"MIRROR": "default"}}, "other": {"TEST": {"MIRROR": None}}}
    with mock.patch.dict(connections.settings, databases):
        for alias in "default", "replica":
            with filter_default_manager(Product, alias):
                assert ProductBySlug.get(slug=product.slug) == product
        with filter_default_manager(Product, "other"), pytest.raises(ImproperlyConfigured, match="database='other'"):
            ProductBySlug.get(slug=product.slug)


def test_refuses_managers_that_the_orm_uses_behind_a_reference() -> None:
    with filter_default_manager(Image, rank=1), pytest.raises(ImproperlyConfigured, match="shop.Image.rank"):
        CategoryListing.get(category=1)
    with mock.patch.dict(vars(Product._meta), base_manager=create_manager(Product, None, {"seller": 7})):
        with pytest.raises(ImproperlyConfigured, match="shop.Product.seller"):
            CategoryListing.get(category=1)
    with filter_default_manager(Product, seller=7):
        assert CategoryListing.get(category=0).items == []


@contextmanager
def route_reads(differences: dict[str, Any], write_alias: str | None) -> Iterator[None]:
    router = mock.Mock(**{"db_for_read.return_value": "other", "db_for_write.return_value": write_alias})
    with mock.patch.dict(connections.settings, other=connections.settings["default"] | differences):
        with override_settings(DATABASE_ROUTERS=[router]):
            yield


@pytest.mark.parametrize(("differences", "write_alias"), [
    ({"HOST": "replica"}, "default"),
    ({"NAME": "pgbouncer_replica", "USER": "reader"}, "default"),
    ({"HOST": "replica", "TEST": {"MIRROR": "default"}}, None),
    ({}, None),
])
def test_accepts_router_to_replica(product: Product, differences: dict[str, Any], write_alias: str | None) -> None:
    with route_reads(differences, write_alias):
        assert ProductBySlug.get(slug=product.slug) == product


@pytest.mark.parametrize(("differences", "write_alias"), [
    ({"NAME": "catalog"}, "other"),
    ({"NAME": "tenant"}, None),
    ({"HOST": "tenant"}, None),
    ({"OPTIONS": {"options": "-c search_path=tenant"}}, None),
    ({"OPTIONS": {"options": "-c search_path=tenant"}}, "default"),
])
def test_refuses_router_to_other_database(differences: dict[str, Any], write_alias: str | None) -> None:
    with route_reads(differences, write_alias), pytest.raises(ImproperlyConfigured, match="database='other'"):
        CategoryListing.get(category=1)


@pytest.mark.parametrize("statement", [
    "SET search_path = tenant, public",
    "select set_config('search_path', 'tenant, public', false)",
    "SET statement_timeout = 0; SET search_path TO tenant, public",
    "/* tenant */ SET search_path TO tenant, public",
    sql.SQL("SET search_path TO {}, public").format(sql.Identifier("tenant")),
])
def test_refuses_only_tables_that_search_path_replaces(product: Product, cursor: Any, statement: Any) -> None:
    cursor.execute("SET search_path = public")
    ProductPage.get(pk=product.pk)
    cursor.execute(statement)
    with transaction.atomic():
        cursor.execute("SET LOCAL search_path = public")
        ProductPage.get(pk=product.pk)

    with pytest.raises(ImproperlyConfigured, match="shop_seller"):
        ProductPage.get(pk=product.pk)
    ProductBySlug.get(slug=product.slug)
    with CaptureQueriesContext(connection) as queries:
        assert ProductBySlug.get(slug=product.slug) == product
    assert list(queries) == []


def test_refuses_search_path_in_parameter(product: Product, cursor: Any) -> None:
    cursor.execute("SELECT set_config(%s, %s, false)", ["search_path", "tenant, public"])
    with pytest.raises(ImproperlyConfigured, match="shop_seller"):
        ProductPage.get(pk=product.pk)


@pytest.mark.parametrize("statement", [
    "SET LOCAL ROLE tenant", "SET LOCAL SESSION AUTHORIZATION tenant", "SELECT set_config('role', 'tenant', true)"])
def test_refuses_only_tables_that_schema_of_role_replaces(product: Product, cursor: Any, statement: str) -> None:
    with transaction.atomic():
        cursor.execute("CREATE ROLE tenant SUPERUSER")
        cursor.execute(statement)
        with pytest.raises(ImproperlyConfigured, match="shop_seller"):
            ProductPage.get(pk=product.pk)
        transaction.set_rollback(True)


def test_needs_no_grant_for_role_without_own_tables(product: Product, cursor: Any) -> None:
    with transaction.atomic():
        # Unlike Django's cursor, this one does not make the view read inside the transaction.
        connection.connection.execute("CREATE ROLE visitor")
        cursor.execute("SET LOCAL ROLE visitor")
        assert ProductBySlug.get(slug=product.slug) == product
        transaction.set_rollback(True)


@pytest.mark.parametrize("statement", [
    'UPDATE "shop_user" SET "role" = 1', "SELECT set_config('audit.user', %s, true)", "SET lock_timeout = 0",
    "UPDATE member SET role = %s", "SELECT 1; UPDATE member\nSET schema=%s",
    'INSERT INTO "member" VALUES (1) ON CONFLICT("id") DO UPDATE SET "role" = EXCLUDED."role"'])
def test_ignores_unrelated_statement(statement: str) -> None:
    assert not can_change_search_path(statement.lower())


@pytest.mark.parametrize("statement", [
    " SET role = tenant", 'SET LOCAL "role" = tenant', "SET role TO tenant", "RESET ROLE", "SET SCHEMA 'tenant'",
    "UPDATE member SET role = 1; SET role = tenant", "/* comment */ SET role = tenant", "-- comment\nSET role = tenant",
    "DO $$ BEGIN SET role = tenant; END $$", "DO $$ BEGIN EXECUTE 'SET role = tenant'; END $$"])
def test_detects_change_of_role_or_schema(statement: str) -> None:
    assert can_change_search_path(statement.lower())


def test_refuses_search_path_that_a_backend_sets_for_each_cursor(product: Product, cursor: Any) -> None:
    backend = type(connections["default"])
    create_cursor = backend._cursor

    def create_tenant_cursor(self: Any, name: str | None = None) -> Any:
        self.connection.execute("SET search_path = tenant, public")
        return create_cursor(self, name)

    with mock.patch.object(backend, "_cursor", create_tenant_cursor):
        with pytest.raises(ImproperlyConfigured, match="shop_seller"):
            ProductPage.get(pk=product.pk)


def test_refuses_search_path_that_a_receiver_sets_for_new_connection(product: Product, cursor: Any) -> None:
    search_path = "public"

    def set_search_path(connection: Any, **_: Any) -> None:
        connection.cursor().execute(f"SET search_path = {search_path}")

    def read_on_closed_connection() -> None:
        nonlocal search_path
        connection.ensure_connection()
        ProductPage.get(pk=product.pk)
        ProductBySlug.get(slug=product.slug)
        connection.close()
        # No other schema has this view's table.
        assert ProductBySlug.get(slug=product.slug) == product
        assert connection.connection is None
        search_path = "tenant, public"
        try:
            with pytest.raises(ImproperlyConfigured, match="shop_seller"):
                ProductPage.get(pk=product.pk)
        finally:
            connection.close()

    connection_created.connect(set_search_path)
    try:
        with ThreadPoolExecutor() as executor:
            executor.submit(read_on_closed_connection).result()
    finally:
        connection_created.disconnect(set_search_path)


def test_refuses_search_path_that_an_execute_wrapper_sets(product: Product, cursor: Any) -> None:
    search_path = "public"

    def set_search_path(execute: Any, statement: Any, parameters: Any, is_many: bool, context: Any) -> Any:
        execute(f"SET search_path = {search_path}", None, False, context)
        return execute(statement, parameters, is_many, context)

    with connection.execute_wrapper(set_search_path):
        assert Product.objects.get(pk=product.pk) == ProductPage.get(pk=product.pk)
        search_path = "tenant, public"
        with pytest.raises(ImproperlyConfigured, match="shop_seller"):
            ProductPage.get(pk=product.pk)
