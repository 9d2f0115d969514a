"""What a paged listing over three tables costs readers, writers and the origin."""

import contextlib
import itertools
import json
import os
import random
import statistics
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import redis

from .deployment import Comparison, Deployment, open_deployment

PRODUCT_COUNT = 1_000_000
LARGE_EDIT_ROW_COUNT = 100_000
EDITS_PER_S = 2000
SUSTAINED_RATES = [2500, 5000, 10_000]
READER_COUNT = 8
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
DRAWN_JOIN_SQL = JOIN_SQL.replace("category_id = 1", "category_id = :category")
DRAWN_PAGE_SQL = f"""
\\set category CASE WHEN random(1, 5) = 1 THEN 1 ELSE int(2 * pow(1000, random(0, 999999) / 1e6)) END
\\set skipped 24 * (int(pow(20, random(0, 999999) / 1e6)) - 1)
SELECT product_id, price {DRAWN_JOIN_SQL} ORDER BY price, product_id LIMIT 24 OFFSET :skipped;
SELECT count(*) {DRAWN_JOIN_SQL};"""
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


def measure_publication(deployment: Deployment) -> float:
    """Returns the longest time in milliseconds from product 1's publication until the first page shows it."""
    def time_publication() -> float:
        session.execute("UPDATE offer SET price = 0, published_at = now() + interval '0.2 s' WHERE product_id = 1")
        due_at = time.perf_counter() + 0.2
        connection.execute_command("DB.SYNC")
        time_visibility("listing:1:1", connection, b'"product_id":1,')
        return 1000 * (time.perf_counter() - due_at)

    with deployment.database.open_session() as session, deployment.cluster.connect_gateway() as connection:
        return max(deployment.collect_samples(time_publication))


def draw_page_key() -> str:
    """Draws a category in proportion to its size, and a page by Zipf's law."""
    category = 1 if random.random() < 0.2 else int(2 * 1000 ** random.random())
    return f"listing:{category}:{int(20 ** random.random())}"


def read_cpu_seconds(deployment: Deployment) -> float:
    """Returns the CPU time of this process, the nodes and the server, with their finished children."""
    server_id = (deployment.database.directory / "postmaster.pid").read_text().split()[0]
    backend_ids = Path(f"/proc/{server_id}/task/{server_id}/children").read_text().split()
    tick_count = 0
    for process_id in ["self", server_id, *backend_ids, *(n["pid"] for n in deployment.cluster.read_nodes().values())]:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            tick_count += sum(map(int, Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[11:15]))
    return tick_count / os.sysconf("SC_CLK_TCK")


def compare_read_cpu(deployment: Deployment) -> Iterator[Comparison]:
    """Both sides read one page at a time on each connection, and pay for the idle nodes."""
    def measure_reads_per_cpu_second(count_reads: Callable[[], float]) -> float:
        start_s = read_cpu_seconds(deployment)
        return count_reads() / (read_cpu_seconds(deployment) - start_s)

    def count_cached_reads(connection: redis.Redis) -> float:
        return len(deployment.collect_samples(lambda: bool(connection.get(random.choice(keys)))))

    def count_sql_reads() -> float:
        return deployment.measure_sql_rate(DRAWN_PAGE_SQL, "--client=4") * deployment.duration_s

    keys = [draw_page_key() for _ in range(10_000)]
    with deployment.cluster.connect_gateway() as connection:
        for start in range(0, len(keys), 100):
            connection.mget(keys[start:start + 100])
        rate = measure_reads_per_cpu_second(partial(count_cached_reads, connection))
    yield Comparison("listing_reads", "per_cpu_s", rate, measure_reads_per_cpu_second(count_sql_reads))


def sample_during(action: Callable[[], object], samplers: list[Callable[[], float]]) -> list[list[float]]:
    """Calls each sampler every 10 ms, in a thread of its own, until action ends."""
    def collect_samples(sampler: Callable[[], float]) -> list[float]:
        samples = [sampler()]
        while not has_ended.wait(0.01):
            samples.append(sampler())
        return samples

    has_ended = threading.Event()
    with ThreadPoolExecutor(len(samplers)) as executor:
        sample_lists = executor.map(collect_samples, samplers)
        try:
            action()
        finally:
            has_ended.set()
        return list(sample_lists)


def observe_load(deployment: Deployment, name: str, action: Callable[[], object]) -> Iterator[Comparison]:
    """Reports what other callers and the listing's readers notice of action. Delays are the 99th percentile."""
    def is_current() -> float:
        return session.execute("SELECT FROM fencecache.listing WHERE state = 'current'").rowcount

    def read_page(connection: redis.Redis) -> float:
        try:
            return connection.get(draw_page_key()) is not None
        except redis.ResponseError:
            return 0

    def time_commit(connection: redis.Redis) -> float:
        permit = connection.execute_command("DB.PERMIT")
        return time_call(partial(connection.execute_command, "DB.PUT", "item:1", '{"price":1}', "PERMIT", permit))

    def measure_delays(samples: list[float]) -> float:
        return 1000 * sorted(samples)[len(samples) * 99 // 100]

    with deployment.database.open_session() as session, contextlib.ExitStack() as stack:
        connections = [stack.enter_context(deployment.cluster.connect_gateway()) for _ in range(2 + READER_COUNT)]
        timers = [partial(time_call, partial(connections.pop().execute_command, "DB.SYNC")),
                  partial(time_commit, connections.pop())]
        idle_samples = sample_during(partial(time.sleep, 0.5), [*timers])
        samples = sample_during(action, [*timers, is_current, *(partial(read_page, reader) for reader in connections)])
    for index, call in enumerate(["probe", "other_commit"]):
        yield Comparison(f"{name}_{call}", "ms", measure_delays(samples[index]), measure_delays(idle_samples[index]))
    yield Comparison(f"{name}_current", "percent", 100 * statistics.mean(samples[2]), 100)
    yield Comparison(f"{name}_served", "percent", 100 * statistics.mean(itertools.chain(*samples[3:])), 100)


def compare_listings(duration_s: int, run_count: int) -> Iterator[Comparison]:
    """The references are plain SQL, the idle cluster, or a view of the written row alone."""
    def run_edits(edits_per_s: int) -> None:
        rate = deployment.measure_sql_rate(EDIT_SQL.format("offer"), "--client=32", "--jobs=4", f"--rate={edits_per_s}")
        results.append(Comparison(f"listing_at_{edits_per_s}_edits", "per_s", rate, edits_per_s))

    def run_and_catch_up(name: str, statement: str, reference_s: float | None = None) -> None:
        statement_s = time_call(partial(database.run_sql, statement))
        results.append(Comparison(name, "s", time_call(wait), reference_s or statement_s))

    results: list[Comparison] = []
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
        yield from observe_load(deployment, "listing_rebuild", partial(
            run_and_catch_up, "listing_rebuild", "GRANT SELECT ON product TO PUBLIC", copy_s))
        yield results.pop()
        for _ in range(run_count):
            miss_ms = statistics.median(sample_edits(deployment, time_miss))
            for name, count_sql in {"listing_miss": "", "listing_miss_counted": f"SELECT count(*) {JOIN_SQL};"}.items():
                yield Comparison(name, "ms", miss_ms, deployment.measure_sql_latency(PAGE_SQL + count_sql))
            yield from compare_read_cpu(deployment)
            page_ms, row_ms = (measure_visibility(deployment, key) for key in ["listing:1:1", "offer:1"])
            yield Comparison("listing_visibility", "ms", page_ms, row_ms)
            yield Comparison("listing_publication", "ms", measure_publication(deployment), row_ms)
            for edits_per_s in SUSTAINED_RATES:
                yield from observe_load(deployment, f"listing_at_{edits_per_s}", partial(run_edits, edits_per_s))
                yield results.pop()
                wait()
            listed_rate = deployment.measure_sql_rate(EDIT_SQL.format("offer"), "--client=8", "--jobs=2")
            wait()
            yield Comparison("listing_edit_rate", "per_s", listed_rate, deployment.measure_sql_rate(
                EDIT_SQL.format("page_offer"), "--client=8", "--jobs=2"))
            yield from observe_load(deployment, "listing_catch_up", partial(
                run_and_catch_up, "listing_catch_up",
                f"UPDATE offer SET price = price + 1 WHERE product_id <= {LARGE_EDIT_ROW_COUNT}"))
            yield results.pop()
