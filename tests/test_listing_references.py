import contextlib
import json
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import redis
from harness import Cluster, Database, expect_failure, wait_until

PRODUCT_COUNT = 100
VIEWS = {
    "card": {"table": "product", "columns": ["id"]},
    "listing": {
        "table": "product",
        "list": True,
        "key": [],
        "columns": ["id"],
        "page_size": 20,
        "reference": {"card": {"view": "card", "on": ["id"]}},
    },
    "detail": {"table": "product", "columns": ["id"], "join": {"shop": {"table": "shop", "on": {"id": "shop_id"}}}},
    "details": {
        "table": "product",
        "list": True,
        "key": [],
        "columns": ["id"],
        "page_size": 20,
        "reference": {"detail": {"view": "detail", "on": ["id"]}},
    },
    "feature": {"table": "shop", "columns": ["id"], "reference": {"detail": {"view": "detail", "on": ["product_id"]}}},
}


def start_listings(directory: Path, database: Database, cluster: Cluster, product_count: int) -> None:
    database.run_sql(f"""
        CREATE TABLE shop (id int PRIMARY KEY, product_id int); INSERT INTO shop VALUES (1, {product_count});
        CREATE TABLE product (id int PRIMARY KEY, shop_id int DEFAULT 1); CREATE INDEX ON product (shop_id);
        INSERT INTO product SELECT generate_series(1, {product_count})""")
    views_file = directory / "views.json"
    views_file.write_text(json.dumps({"views": VIEWS}))
    cluster.run_command("postgres", "install", "--url", database.url, "--views", views_file)
    database.serve_table("shop", cluster)
    wait_until(lambda: database.run_sql("SELECT FROM fencecache.listing WHERE state <> 'current'") == [], "listings")


def list_null_references(cluster: Cluster, keys: list[str], write_rows: Callable[[], None]) -> list[str]:
    """Reads each key on a connection of its own while `write_rows` runs."""
    stop_event = threading.Event()

    def read_values(key: str) -> set[str]:
        connection = cluster.connect_gateway()
        values = set()
        while not stop_event.is_set():
            with contextlib.suppress(redis.ResponseError):
                values.add(str(connection.get(key)))
        return values

    with ThreadPoolExecutor() as executor:
        readers = [executor.submit(read_values, key) for key in keys]
        try:
            write_rows()
        finally:
            stop_event.set()
    return [value[:200] for reader in readers for value in reader.result() if "null" in value]


def test_no_reference_of_or_to_a_listing_is_null_while_its_row_exists(
    directory: Path, database: Database, cluster: Cluster
) -> None:
    start_listings(directory, database, cluster, PRODUCT_COUNT)

    def replace_products() -> None:
        with database.open_session() as session:
            for old_id in range(1, PRODUCT_COUNT + 1):
                new_id = PRODUCT_COUNT + old_id
                with session.transaction():
                    session.execute("DELETE FROM product WHERE id = %s", [old_id])
                    session.execute("INSERT INTO product VALUES (%s)", [new_id])
                    session.execute("UPDATE shop SET product_id = %s", [new_id])
                time.sleep(0.04)

    assert list_null_references(cluster, ["listing:1", "feature:1"], replace_products) == []


def test_no_reference_of_or_to_a_listing_is_null_while_its_row_keeps_returning(
    directory: Path, database: Database, cluster: Cluster
) -> None:
    start_listings(directory, database, cluster, 1)

    def alternate_ids() -> None:
        with database.open_session() as session:
            for _ in range(300):
                session.execute("UPDATE product SET id = 3 - id; UPDATE shop SET product_id = 3 - product_id")
                time.sleep(0.01)

    assert list_null_references(cluster, ["listing:1", "details:1", "feature:1"], alternate_ids) == []


@expect_failure("a listing that is behind proves no uninterrupted absence")
def test_null_reference_between_listings_is_served_while_target_is_behind(
    directory: Path, database: Database, cluster: Cluster
) -> None:
    start_listings(directory, database, cluster, 1)
    state_query = "SELECT state FROM fencecache.listing WHERE key_prefix = 'detail:'"

    with database.open_session() as session:
        session.execute("SELECT pg_advisory_lock('fencecache.listing_progress'::regclass::int, hashtext('detail:'))")
        session.execute("TRUNCATE shop")
        wait_until(lambda: database.run_sql(state_query) == [("catching_up",)], "round")
        value = None
        with contextlib.suppress(redis.ResponseError):
            value = cluster.connect_gateway().get("details:1")

    assert '"detail":null' in str(value)
