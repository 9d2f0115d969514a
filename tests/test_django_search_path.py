"""A search_path that the server sets, so that no statement of Django names it."""

from pathlib import Path

import pytest
from harness import Cluster, Database, expect_failure, wait_until
from test_client_packages import describe_gateway
from test_django_releases import SETTINGS, VIEWS, Release

TENANT_SQL = """
CREATE SCHEMA tenant;
CREATE TABLE tenant.shop_product (LIKE shop_product);
CREATE ROLE tenant_user LOGIN SUPERUSER;
ALTER ROLE tenant_user SET search_path = tenant;
CREATE FUNCTION select_tenant() RETURNS text LANGUAGE sql RETURN set_config('search_path', 'tenant', false)"""
COMPARISON = """
from django.core.exceptions import ImproperlyConfigured
from django.db import connection

def compare_view_with_orm(statement):
    connection.cursor().execute(statement)
    if Product.objects.filter(pk=1).exists():
        raise RuntimeError("the ORM must hide the row with pk=1")
    try:
        return "differs" if ProductPage.get(pk=1) else "equal"
    except (ImproperlyConfigured, Product.DoesNotExist):
        return "refused"
"""


@expect_failure("only Django's settings and the text of its statements are observed")
@pytest.mark.parametrize(
    "role, statement", [("tenant_user", "SELECT 1"), ("postgres", "SELECT select_tenant()")], ids=["role", "function"])
def test_view_does_not_return_row_that_search_path_of_server_hides(
    directory: Path, database: Database, cluster: Cluster, role: str, statement: str
) -> None:
    release = Release(directory / "release", database, VIEWS + COMPARISON)
    release.create_products(database)
    database.run_sql(TENANT_SQL)
    release.run_action("install")
    cluster.start_nodes("--postgres-url", database.url)
    release.environment |= describe_gateway(cluster)
    (release.directory / "settings.py").write_text(f"{SETTINGS}DATABASES['default']['USER'] = {role!r}\n")

    def try_comparison() -> str | None:
        result = release.evaluate_expression(f"compare_view_with_orm({statement!r})")
        return None if "Traceback" in result else result

    assert wait_until(try_comparison, "a comparison without an error") != "differs"
