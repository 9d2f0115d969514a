"""Tenants that neither a statement of Django nor its settings reveal."""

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
ROUTER_SETTINGS = """
DATABASES["tenant"] = DATABASES["default"] | {"NAME": "tenant"}
DATABASE_ROUTERS = ["settings.TenantRouter"]

class TenantRouter:
    def db_for_read(self, model, **hints):
        return "tenant"

    def db_for_write(self, model, **hints):
        return "default"
"""


@expect_failure("only Django's settings and the text of its statements are observed")
@pytest.mark.parametrize(
    "role, statement", [("tenant_user", "SELECT 1"), ("postgres", "SELECT select_tenant()")], ids=["role", "function"])
def test_view_does_not_return_row_that_search_path_of_server_hides(
    directory: Path, database: Database, cluster: Cluster, role: str, statement: str
) -> None:
    release = create_release(directory, database)
    database.run_sql(TENANT_SQL)

    assert compare_rows(release, database, cluster, f"DATABASES['default']['USER'] = {role!r}", statement) != "differs"


@expect_failure("a router that writes to the default database makes the tenant's look like its replica")
def test_view_does_not_return_row_that_database_of_router_lacks(
    directory: Path, database: Database, cluster: Cluster
) -> None:
    release = create_release(directory, database)
    database.run_sql("CREATE DATABASE tenant")
    database.run_program("psql", "--dbname=tenant", "-c", "CREATE TABLE shop_product (id bigint)")

    assert compare_rows(release, database, cluster, ROUTER_SETTINGS, "SELECT 1") != "differs"


def create_release(directory: Path, database: Database) -> Release:
    release = Release(directory / "release", database, VIEWS + COMPARISON)
    release.create_products(database)
    return release


def compare_rows(release: Release, database: Database, cluster: Cluster, extra_settings: str, statement: str) -> str:
    """Installs the view with the default settings, and reads it with extra_settings, after running statement."""
    release.run_action("install")
    cluster.start_nodes("--postgres-url", database.url)
    release.environment |= describe_gateway(cluster)
    (release.directory / "settings.py").write_text(SETTINGS + extra_settings)

    def try_comparison() -> str | None:
        result = release.evaluate_expression(f"compare_view_with_orm({statement!r})")
        return None if "Traceback" in result else result

    return wait_until(try_comparison, "a comparison without an error")
