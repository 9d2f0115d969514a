"""What a paged listing over three tables costs readers, writers and the origin."""

import json
import random
import statistics
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import redis

from .deployment import Comparison, Deployment, open_deployment

PRODUCT_COUNT = 1_000_000
LARGE_EDIT_ROW_COUNT = 100_000
EDITS_PER_S = 2000
SUSTAINED_RATES = [2500, 5000, 10_000]
# Category 1 has a fifth of the products. The sizes of 2,000 others follow Zipf's law.
CATALOG_SQL = f"""
CREATE TABLE product (id bigint PRIMARY KEY, title text, status text);
CREATE TABLE product_category (product_id bigint, category_id int, PRIMARY KEY (product_id, category_id));
CREATE TABLE offer (product_id bigint PRIMARY KEY, price numeric(10, 2), published_at timestamptz);
INSERT INTO product SELECT id, 'Product ' || id, CASE id % 20 WHEN 0 THEN 'draft' ELSE 'live' END
  FROM generate_series(1, {PRODUCT_COUNT}) id;
INSERT INTO product_category SELECT id, CASE id % 5 WHEN 1 THEN 1 ELSE floor(2 * 1000 ^ random()) END FROM product;
INSERT INTO offer SELECT id, 10 + random() * 990, now() - random() * interval '1000 days' FROM product;
CREATE INDEX ON product_category (category_id, product_id);
CREATE INDEX ON offer (price, product_id);
CREATE TABLE page_offer (LIKE offer INCLUDING ALL);
INSERT INTO page_offer TABLE offer
"""
VIEWS = {
    "listing": {
        "table": "product_category", "list": True, "key": ["category_id"], "page_size": 24,
        "join": {"product": {"table": "product", "on": {"id": "product_id"}},
                 "offer": {"table": "offer", "on": {"product_id": "product_id"}}},
        "where": {"product.status": "live", "offer.published_at": {"<=": "now"}},
        "order_by": ["offer.price"], "columns": ["product_id", "offer.price"]},
    "offer": {"table": "offer"},
    "page_offer": {"table": "page_offer"},
}
JOIN_SQL = """
FROM product_category JOIN product ON id = product_id JOIN offer USING (product_id)
WHERE category_id = 1 AND status = 'live' AND published_at <= now()"""
PAGE_SQL = f"SELECT product_id, price {JOIN_SQL} ORDER BY price, product_id LIMIT 24;"
COPY_SQL = "CREATE TABLE copy AS SELECT category_id, product_id, price" + JOIN_SQL.replace("category_id = 1", "true")
EDIT_SQL = f"\\set id random(2, {PRODUCT_COUNT})\nUPDATE {{}} SET price = 10 + random() * 990 WHERE product_id = :id;"


def time_call(call: Callable[[], object]) -> float:
    started_at = time.perf_counter()
    call()
    return time.perf_counter() - started_at


def wait_for_listing(deployment: Deployment) -> None:
    with deployment.cluster.connect_gateway() as connection, deployment.database.open_session() as session:
        connection.execute_command("DB.SYNC")
        while session.execute("SELECT FROM fencecache.listing WHERE state <> 'current'").rowcount:
            time.sleep(0.01)


def sample_edits(deployment: Deployment, measure: Callable[[redis.Redis, bytes], float]) -> list[float]:
    """Gives product 1, the first of the largest category, a new price before each call of measure."""
    def measure_edit() -> float:
        price = f"{next(prices) / 100:.2f}"
        session.execute("UPDATE offer SET price = %s::numeric WHERE product_id = 1", [price])
        return 1000 * measure(connection, f'"price":{price}'.encode())

    prices = (cents for _ in range(1000) for cents in random.sample(range(1, 1000), 999))
    with deployment.database.open_session() as session, deployment.cluster.connect_gateway() as connection:
        return deployment.collect_samples(measure_edit)


def time_miss(connection: redis.Redis, expected_text: bytes) -> float:
    connection.execute_command("DB.SYNC")
    started_at = time.perf_counter()
    if expected_text not in connection.get("listing:1:1"):
        raise AssertionError(f"the page lacks expected_text={expected_text!r} after DB.SYNC")
    return time.perf_counter() - started_at


def time_visibility(key: str, connection: redis.Redis, expected_text: bytes) -> float:
    started_at = time.perf_counter()
    while expected_text not in connection.get(key):
        time.sleep(0.001)
    return time.perf_counter() - started_at


def measure_visibility(deployment: Deployment, key: str) -> float:
    """Returns the longest delay, while other writers change random prices."""
    with ThreadPoolExecutor() as executor:
        writers = executor.submit(
            deployment.run_pgbench, EDIT_SQL.format("offer"), "--client=8", f"--rate={EDITS_PER_S}")
        delays_ms = sample_edits(deployment, partial(time_visibility, key))
        writers.result()
    return max(delays_ms)


def measure_current_share(deployment: Deployment, edits_per_s: int) -> float:
    """Returns the percentage of time in which the listing is not behind, while writers change random prices."""
    def is_current() -> bool:
        time.sleep(0.01)
        return session.execute("SELECT FROM fencecache.listing WHERE state = 'current'").rowcount == 1

    with ThreadPoolExecutor() as executor, deployment.database.open_session() as session:
        writers = executor.submit(
            deployment.run_pgbench, EDIT_SQL.format("offer"), "--client=32", "--jobs=4", f"--rate={edits_per_s}")
        samples = deployment.collect_samples(is_current)
        print(f"edits_per_s={edits_per_s}:", writers.result().splitlines()[-1], flush=True)
    return 100 * statistics.mean(samples)


def compare_listings(duration_s: int, run_count: int) -> Iterator[Comparison]:
    """The references are plain SQL, or for visibility and writers a view of the written row alone."""
    with open_deployment(duration_s) as deployment:
        database = deployment.database
        database.run_sql(CATALOG_SQL)
        database.run_sql("VACUUM ANALYZE")
        views_file = database.directory / "views.json"
        views_file.write_text(json.dumps({"views": VIEWS}))
        deployment.cluster.run_command("postgres", "install", "--url", database.url, "--views", views_file)
        wait = partial(wait_for_listing, deployment)
        build_s = time_call(wait)
        copy_s = time_call(partial(database.run_sql, COPY_SQL))
        yield Comparison("listing_build", "s", build_s, copy_s)
        database.run_sql("GRANT SELECT ON product TO PUBLIC")
        yield Comparison("listing_rebuild", "s", time_call(wait), copy_s)
        for _ in range(run_count):
            miss_ms = statistics.median(sample_edits(deployment, time_miss))
            for name, count_sql in {"listing_miss": "", "listing_miss_counted": f"SELECT count(*) {JOIN_SQL};"}.items():
                yield Comparison(name, "ms", miss_ms, deployment.measure_sql_latency(PAGE_SQL + count_sql))
        for _ in range(run_count):
            page_ms, row_ms = (measure_visibility(deployment, key) for key in ["listing:1:1", "offer:1"])
            yield Comparison("listing_visibility", "ms", page_ms, row_ms)
        for edits_per_s in SUSTAINED_RATES:
            yield Comparison(
                f"listing_current_at_{edits_per_s}", "percent", measure_current_share(deployment, edits_per_s), 100)
            wait()
        for _ in range(run_count):
            listed_rate = deployment.measure_sql_rate(EDIT_SQL.format("offer"), "--client=8", "--jobs=2")
            wait()
            yield Comparison("listing_edit_rate", "per_s", listed_rate, deployment.measure_sql_rate(
                EDIT_SQL.format("page_offer"), "--client=8", "--jobs=2"))
        for _ in range(run_count):
            edit_s = time_call(partial(
                database.run_sql, f"UPDATE offer SET price = price + 1 WHERE product_id <= {LARGE_EDIT_ROW_COUNT}"))
            yield Comparison("listing_catch_up", "s", time_call(wait), edit_s)
