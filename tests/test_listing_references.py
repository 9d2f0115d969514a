import contextlib
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import redis
from harness import Cluster, Database, wait_until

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
    "feature": {"table": "shop", "columns": ["id"], "reference": {"detail": {"view": "detail", "on": ["product_id"]}}},
}


def test_no_reference_of_or_to_a_listing_is_null_while_its_row_exists(
    directory: Path, database: Database, cluster: Cluster
) -> None:
    database.run_sql(f"""
        CREATE TABLE shop (id int PRIMARY KEY, product_id int); INSERT INTO shop VALUES (1, {PRODUCT_COUNT});
        CREATE TABLE product (id int PRIMARY KEY, shop_id int DEFAULT 1); CREATE INDEX ON product (shop_id);
        INSERT INTO product SELECT generate_series(1, {PRODUCT_COUNT})""")
    views_file = directory / "views.json"
    views_file.write_text(json.dumps({"views": VIEWS}))
    cluster.run_command("postgres", "install", "--url", database.url, "--views", views_file)
    database.serve_table("shop", cluster)
    wait_until(lambda: database.run_sql("SELECT FROM fencecache.listing WHERE state <> 'current'") == [], "listings")
    stop_event = threading.Event()

    def list_null_references(key: str) -> list[str]:
        connection = cluster.connect_gateway()
        values = set()
        while not stop_event.is_set():
            with contextlib.suppress(redis.ResponseError):
                values.add(str(connection.get(key)))
        return [value[:200] for value in values if "null" in value]

    with ThreadPoolExecutor() as executor, database.open_session() as session:
        readers = [executor.submit(list_null_references, key) for key in ("listing:1", "feature:1")]
        try:
            for old_id in range(1, PRODUCT_COUNT + 1):
                new_id = PRODUCT_COUNT + old_id
                with session.transaction():
                    session.execute("DELETE FROM product WHERE id = %s", [old_id])
                    session.execute("INSERT INTO product VALUES (%s)", [new_id])
                    session.execute("UPDATE shop SET product_id = %s", [new_id])
                stop_event.wait(0.04)
        finally:
            stop_event.set()

    assert [reader.result() for reader in readers] == [[], []]
