"""Conditions of the ORM that a Django view does not notice."""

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


@pytest.mark.parametrize("models, driver_sql", [
    pytest.param(MODELS, "SET search_path = tenant", id="search_path",
                 marks=expect_failure("only statements of Django's cursors are observed")),
    pytest.param(MODELS.replace("\nclass", HIDING_MANAGER + "\nclass") + "    objects = HidingManager()\n", "SELECT",
                 id="compiled_filter", marks=expect_failure("the manager's query is checked before it is compiled"))])
def test_view_does_not_return_row_that_orm_hides(
    directory: Path, database: Database, cluster: Cluster, models: str, driver_sql: str
) -> None:
    release = Release(directory / "release", database, VIEWS + COMPARISON)
    (release.directory / "shop/models.py").write_text(models)
    release.create_products(database)
    database.run_sql("CREATE SCHEMA tenant; CREATE TABLE tenant.shop_product (LIKE shop_product)")
    release.run_action("install")
    cluster.start_nodes("--postgres-url", database.url)
    release.environment |= describe_gateway(cluster)

    def try_comparison() -> str | None:
        result = release.evaluate_expression(f"compare_view_with_orm({driver_sql!r})")
        return None if "Traceback" in result else result

    assert wait_until(try_comparison, "a comparison without an error") != "differs"
