"""Conditions of the ORM that no statement of Django's cursors and no manager's query shows."""

from pathlib import Path

import pytest
from harness import Cluster, Database, expect_failure, wait_until
from test_client_packages import describe_gateway
from test_django_releases import MODELS, VIEWS, Release

HIDING_MANAGER = """
class HidingQuery(models.sql.Query):
    def get_compiler(self, *arguments, **options):
        query = self.chain(models.sql.Query)
        query.add_q(models.Q(is_active=False))
        return query.get_compiler(*arguments, **options)

class HidingManager(models.Manager):
    def get_queryset(self):
        return models.QuerySet(self.model, HidingQuery(self.model))
"""
COMPARISON = """
from django.core.exceptions import ImproperlyConfigured
from django.db import connection

def compare_view_with_orm(driver_sql):
    connection.ensure_connection()
    connection.connection.execute(driver_sql)
    if any(product.pk == 1 for product in Product.objects.all()):
        raise RuntimeError("the ORM must hide the row with pk=1")
    try:
        return "differs" if ProductPage.get(pk=1) else "equal"
    except (ImproperlyConfigured, Product.DoesNotExist):
        return "refused"
"""
FIRST_READ = """
from django.core.exceptions import ImproperlyConfigured
from django.db.backends.signals import connection_created

def set_search_path(connection, **_):
    connection.cursor().execute("SET search_path = tenant")

def read_before_first_statement():
    connection_created.connect(set_search_path)
    try:
        return ProductPage.get(pk=1).number
    except (ImproperlyConfigured, Product.DoesNotExist):
        return "refused"
"""


def test_check_refuses_filter_that_is_added_at_compilation(directory: Path, database: Database) -> None:
    release = Release(directory / "release", database, VIEWS)
    models = MODELS.replace("\nclass", HIDING_MANAGER + "\nclass") + "    objects = HidingManager()\n"
    (release.directory / "shop/models.py").write_text(models)

    with pytest.raises(RuntimeError, match="filters rows by .*shop.Product.is_active"):
        release.create_products(database)


@expect_failure("only statements of Django's cursors are observed")
def test_view_does_not_return_row_that_search_path_of_driver_hides(
    directory: Path, database: Database, cluster: Cluster
) -> None:
    release = Release(directory / "release", database, VIEWS + COMPARISON)
    release.create_products(database)
    database.run_sql("CREATE SCHEMA tenant; CREATE TABLE tenant.shop_product (LIKE shop_product)")
    release.run_action("install")
    cluster.start_nodes("--postgres-url", database.url)
    release.environment |= describe_gateway(cluster)

    def try_comparison() -> str | None:
        result = release.evaluate_expression("compare_view_with_orm('SET search_path = tenant')")
        return None if "Traceback" in result else result

    assert wait_until(try_comparison, "a comparison without an error") != "differs"


@expect_failure("a hit opens no connection in a process that has not set search_path yet")
def test_first_read_does_not_return_row_that_search_path_of_receiver_hides(
    directory: Path, database: Database, cluster: Cluster
) -> None:
    release = Release(directory / "release", database, VIEWS + FIRST_READ)
    release.create_products(database)
    database.run_sql("CREATE SCHEMA tenant; CREATE TABLE tenant.shop_product (LIKE shop_product)")
    release.run_action("install")
    database.serve_table("shop_product", cluster)
    release.environment |= describe_gateway(cluster)

    assert release.evaluate_expression("read_before_first_statement()") != "8"
