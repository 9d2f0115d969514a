"""A Django project through its tests, deploys and rollbacks."""

import os
import re
import subprocess
from pathlib import Path

from harness import FENCECACHE, Cluster, Database
from harness.polling import wait_until
from test_client_packages import PROJECT_DIRECTORY, PYTHON, describe_gateway

SETTINGS = """
import os
SECRET_KEY = "test"
DEFAULT_AUTO_FIELD = "django.db.models.BigAutoField"
DATABASES = {"default": {
    "ENGINE": "django.db.backends.postgresql", "HOST": "127.0.0.1", "NAME": "postgres", "USER": "postgres"}}
INSTALLED_APPS = ["shop", "fencecache.django"]
FENCECACHE = {"URL": os.environ.get("GATEWAY_URL"), "CREDENTIAL_FILE": os.environ.get("CREDENTIAL_FILE")}
"""
MODELS = """
from django.db import models

class Product(models.Model):
    number = models.IntegerField(unique=True)
    is_active = models.BooleanField(default=True)
"""
VIEWS = """
from fencecache.django import PagedView, View, get_client
from .models import Product

class ProductPage(View):
    model = Product
"""
OLD_VIEWS = VIEWS + """
class Catalog(PagedView):
    model = Product
    where = {"is_active": True}
    page_size = 2

class Renamed(View):
    model = Product
"""
NEW_VIEWS = VIEWS + """
    key = ["number"]
    fields = ["number"]

class Catalog(PagedView):
    model = Product
    fields = ["number"]
    page_size = 3
"""
READ_OLD = "ProductPage.get(pk=1).pk, [item.pk for item in Catalog.get(page=2).items]"
READ_NEW = READ_OLD.replace("pk=1", "number=1")
TESTS = """
from django.core.exceptions import ImproperlyConfigured
from django.test import SimpleTestCase, TestCase
from shop.cache_views import Product, ProductPage, get_client, imported_client

class WithDatabase(TestCase):
    def test_reads_own_row(self):
        Product.objects.create(pk=1, number=100)
        self.assertEqual(ProductPage.get(pk=1).number, 100)

class WithoutDatabase(SimpleTestCase):
    def test_reaches_no_cluster(self):
        self.assertRaisesMessage(AssertionError, "not allowed", ProductPage.get, pk=1)
        self.assertRaisesMessage(ImproperlyConfigured, "TEST_URL", get_client)
        for client in imported_client, imported_client.open_session():
            self.assertRaisesMessage(ImproperlyConfigured, "real database", client.delete, "shop_product:1")
"""


class Release:
    def __init__(self, directory: Path, database: Database, views: str) -> None:
        self.directory = directory
        self.environment = os.environ | {
            "DJANGO_SETTINGS_MODULE": "settings",
            "PGPORT": str(database.port),
            "PYTHONPATH": f"{directory}:{PROJECT_DIRECTORY / 'clients/python/src'}",
        }
        (directory / "shop").mkdir(parents=True)
        files = {"settings": SETTINGS, "shop/__init__": "", "shop/models": MODELS, "shop/cache_views": views}
        for name, text in files.items():
            (directory / f"{name}.py").write_text(text)

    def run_command(self, *arguments: str, expected_status: int | None = 0) -> str:
        result = subprocess.run(
            [PYTHON, "-B", "-m", "django", *arguments], cwd=self.directory, env=self.environment, text=True,
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=300, check=False)
        if expected_status not in (None, result.returncode):
            raise RuntimeError(f"{arguments=} exited with status={result.returncode}: {result.stdout}")
        return result.stdout

    def run_action(self, *arguments: str, expected_status: int = 0) -> str:
        return self.run_command("fencecache", "--program", str(FENCECACHE), *arguments, expected_status=expected_status)

    def evaluate_expression(self, expression: str) -> str:
        """Returns the value or the traceback."""
        code = f"from shop.cache_views import *; print({expression})"
        return self.run_command("shell", "--verbosity=0", "-c", code, expected_status=None).strip()

    def create_products(self, database: Database) -> None:
        self.run_command("migrate", "--run-syncdb")
        database.run_sql("INSERT INTO shop_product SELECT n, 9 - n, n % 2 = 1 FROM generate_series(1, 8) n")


def test_test_runner_never_reaches_real_database(directory: Path, database: Database, cluster: Cluster) -> None:
    release = Release(directory / "release", database, VIEWS)
    release.create_products(database)
    release.run_action("install")
    database.serve_table("shop_product", cluster)
    release.environment |= describe_gateway(cluster)
    (release.directory / "shop/cache_views.py").write_text(VIEWS + "\nimported_client = get_client()\n")
    (release.directory / "shop/tests.py").write_text(TESTS)

    assert "Ran 2 tests" in release.run_command("test", "--noinput")
    assert "Ran 1 test" in release.run_command("test", "shop.tests.WithoutDatabase")
    assert database.run_sql("SELECT count(*) FROM shop_product") == [(8,)]


def test_two_releases_read_their_own_views(directory: Path, database: Database, cluster: Cluster) -> None:
    def list_view_names() -> list[str]:
        rows = database.run_sql("SELECT key_prefix FROM fencecache.value_query ORDER BY 1")
        return [re.sub("@[0-9a-f]+", "@", prefix) for prefix, in rows]

    old, new = Release(directory / "old", database, OLD_VIEWS), Release(directory / "new", database, NEW_VIEWS)
    old.create_products(database)
    # A view without a digest, as an earlier version of the package installed it.
    (directory / "views.json").write_text('{"views": {"product_page": {"table": "shop_product"}}}')
    cluster.run_command("postgres", "install", "--url", database.url, "--views", directory / "views.json")
    old.run_action("install")
    cluster.start_with_settings(
        {"uncached_prefixes": ["product_page:"]}, "--gateways=1", "--postgres-url", database.url)
    for release in old, new:
        release.environment |= describe_gateway(cluster)

    assert "fencecache check" in new.evaluate_expression(READ_NEW)
    assert "are not installed" in new.run_action("check", expected_status=1)
    assert "are not installed" in new.run_action("prune", expected_status=1)
    new.run_action("install")
    wait_until(lambda: new.evaluate_expression(READ_NEW) == "8 [4, 5, 6]", "the new release reads its views")
    wait_until(lambda: old.evaluate_expression(READ_OLD) == "1 [5, 7]", "the old release reads its views")

    # This connection makes no probe, so only an uncached key shows each write at once.
    key = new.evaluate_expression("ProductPage.get_installed_name()") + ":100"
    gateway = cluster.connect_gateway()
    for _ in range(10):
        assert gateway.get(key) is None
        database.run_sql("INSERT INTO shop_product VALUES (100, 100, true)")
        assert gateway.get(key) is not None
        database.run_sql("DELETE FROM shop_product WHERE id = 100")

    database.run_sql("ALTER TABLE shop_product DROP is_active")
    new.run_action("install")
    [renamed_name] = re.findall("prune --view (renamed@[0-9a-f]+)", new.run_action("prune"))
    assert list_view_names() == ["catalog@:", "product_page@:", "renamed@:"]
    new.run_action("prune", "--view", renamed_name)
    assert list_view_names() == ["catalog@:", "product_page@:"]
    wait_until(lambda: new.evaluate_expression(READ_NEW) == "8 [4, 5, 6]", "the new release keeps its views")


def test_deployments_of_two_schemas_keep_their_own_views(
    directory: Path, database: Database, cluster: Cluster
) -> None:
    releases = {schema: Release(directory / schema, database, VIEWS) for schema in ["public", "second"]}
    database.run_sql("CREATE SCHEMA second")
    for number, (schema, release) in enumerate(releases.items()):
        (release.directory / "settings.py").write_text(
            SETTINGS + f'DATABASES["default"]["OPTIONS"] = {{"options": "-c search_path={schema}"}}')
        release.run_command("migrate", "--run-syncdb")
        database.run_sql(f"INSERT INTO {schema}.shop_product VALUES (1, {number}, true)")
        release.run_action("install")
        release.run_action("prune")
    cluster.start_nodes("--postgres-url", database.url)

    for number, release in enumerate(releases.values()):
        release.environment |= describe_gateway(cluster)
        assert release.evaluate_expression("ProductPage.get(pk=1).number") == str(number)


def test_prune_keeps_views_of_deployments_that_share_a_schema(directory: Path, database: Database) -> None:
    def install_release(name: str, search_path: str | None, views: str) -> Release:
        release = Release(directory / name, database, views)
        if search_path is None:
            release.create_products(database)
        else:
            (release.directory / "settings.py").write_text(
                SETTINGS + f'DATABASES["default"]["OPTIONS"] = {{"options": "-c search_path={search_path}"}}')
        release.run_action("install")
        return release

    def list_prefixes() -> set[str]:
        return {prefix for prefix, in database.run_sql("SELECT key_prefix FROM fencecache.value_query")}

    production = install_release("production", None, VIEWS + '    name = "product_page"')
    install_release("other", "other,public", VIEWS)
    other_prefixes = list_prefixes()
    install_release("old", "staging,public", VIEWS)
    [old_prefix] = list_prefixes() - other_prefixes
    staging = install_release("new", "staging,public", VIEWS + '    fields = ["number"]')
    expected = list_prefixes() - {old_prefix}

    for release in staging, production:
        release.run_action("prune")
        assert list_prefixes() == expected


def test_installs_with_role_and_server_of_django_connection(directory: Path, database: Database) -> None:
    release = Release(directory / "release", database, VIEWS)
    database.run_sql('CREATE ROLE "shop owner" SUPERUSER')
    (release.directory / "settings.py").write_text(
        SETTINGS + 'DATABASES["default"]["OPTIONS"] = {"assume_role": "shop owner"}')
    release.create_products(database)

    release.run_action("install")

    assert database.run_sql("SELECT pg_get_userbyid(nspowner) FROM pg_namespace WHERE nspname = 'fencecache'") == [
        ("shop owner",)]
