"""A new Django process reads a view without the database."""

from pathlib import Path

from harness import Cluster, Database
from test_client_packages import describe_gateway
from test_django_releases import VIEWS, Release

READERS = """
import threading
from django.db import connection
from django.test.utils import CaptureQueriesContext

def read_after_main_thread():
    def print_number():
        threading.main_thread().join()
        print(ProductPage.get(pk=1).number)

    threading.Thread(target=print_number).start()
    return "started"

def read_with_open_connection():
    with CaptureQueriesContext(connection) as queries:
        return ProductPage.get(pk=1).number, list(queries)
"""


def test_first_read_needs_no_database_connection(directory: Path, database: Database, cluster: Cluster) -> None:
    release = Release(directory / "release", database, VIEWS + READERS)
    release.create_products(database)
    database.run_sql("CREATE SCHEMA audit; CREATE TABLE audit.shop_product (LIKE shop_product)")
    release.run_action("install")
    database.serve_table("shop_product", cluster)
    release.environment |= describe_gateway(cluster)

    assert release.evaluate_expression("read_with_open_connection()") == "(8, [])"
    assert release.evaluate_expression("read_after_main_thread()").split() == ["started", "8"]
    # PostgreSQL refuses each connection with an unknown setting.
    release.environment["PGOPTIONS"] = "-c unknown_setting=1"
    assert "unknown_setting" in release.evaluate_expression("Product.objects.count()")
    assert release.evaluate_expression("ProductPage.get(pk=1).number") == "8"
