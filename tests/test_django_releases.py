"""A Django project through its tests, deploys and rollbacks."""

import os
import subprocess
from pathlib import Path

from harness import FENCECACHE, Cluster, Database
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

    def run_command(self, *arguments: str, expected_status: int = 0) -> str:
        result = subprocess.run(
            [PYTHON, "-B", "-m", "django", *arguments], cwd=self.directory, env=self.environment, text=True,
            stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=300, check=False)
        assert result.returncode == expected_status, result.stdout
        return result.stdout

    def run_action(self, *arguments: str, expected_status: int = 0) -> str:
        return self.run_command("fencecache", "--program", str(FENCECACHE), *arguments, expected_status=expected_status)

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
