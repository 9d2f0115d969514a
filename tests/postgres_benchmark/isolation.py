"""What a load, a GRANT and an old snapshot cost the callers of another table.

The target is that no call fails, and that each kind's 99th percentile at most doubles.
"""

import contextlib
import dataclasses
import json
import time
from collections import Counter
from collections.abc import Iterator
from functools import partial
from typing import Any

import redis
from harness import wait_until

from .callers import KINDS, Call, record_calls
from .deployment import Deployment, open_deployment

WARM_UP_S = 20
REFERENCE_S = 20
# After this time from its start, a benchmark ends its last phase.
MAX_DURATION_S = 1200
MAX_P99_RATIO = 2
LOAD_ROW_COUNT = 3_000_000
LOAD_CHUNK_ROW_COUNT = 100_000
GRANTED_TABLE_COUNT = 200
GRANT_COUNT = 10
GRANT_INTERVAL_S = 3
PRODUCT_COUNT = 500_000
TRANSACTION_COUNT = 1_000_000
TRANSACTIONS_PER_S = 6000

PRODUCT_SQL = """
CREATE TABLE product (id bigint PRIMARY KEY, category_id int NOT NULL, price int NOT NULL, rank int NOT NULL,
                      rating int NOT NULL, stock int NOT NULL DEFAULT 0);
CREATE INDEX ON product (category_id)"""
INSERT_SQL = "INSERT INTO product SELECT id, id % 1000, id % 9973, id % 101, id % 5 FROM generate_series({}, {}) id"
ORDERS = [column + direction for column in ["price", "rank", "rating", "id"] for direction in ["", " desc"]]
# One transaction in 50 changes a listing.
WRITE_SQL = f"""\\set id random(1, {PRODUCT_COUNT})
\\set price_change CASE WHEN random(1, 50) = 1 THEN 1 ELSE 0 END
UPDATE product SET stock = stock + 1, price = price + :price_change WHERE id = :id;"""


class Timeline:
    """The phases of one benchmark. The first is the reference."""

    def __init__(self) -> None:
        self.deadline = time.monotonic() + MAX_DURATION_S
        self.intervals: dict[str, tuple[float, float]] = {}

    @contextlib.contextmanager
    def record_phase(self, name: str) -> Iterator[None]:
        print(f"phase={name} has started", flush=True)
        started_at = time.monotonic()
        yield
        self.intervals[name] = (started_at, time.monotonic())

    def record_idle_reference(self) -> None:
        time.sleep(WARM_UP_S)
        with self.record_phase("reference"):
            time.sleep(REFERENCE_S)

    def has_time(self) -> bool:
        return time.monotonic() < self.deadline

    def format_report(self, calls: list[Call], facts: str, is_complete: bool = True) -> str:
        """Returns the errors, and then one line for each phase and one with the result."""
        errors = Counter(f"{call.kind}: {call.error[:200]}" for call in calls if call.error)
        lines = [f"count={count} {error}" for error, count in errors.most_common(10)]
        lines.append(f"p99_ms/max_ms of {' '.join(KINDS)}")
        reference_ms: dict[str, float] = {}
        max_ratio = 0.0
        failed_count = 0
        for name, (started_at, ended_at) in self.intervals.items():
            phase_calls = [call for call in calls if started_at <= call.due_at < ended_at]
            figures = []
            for kind in KINDS:
                durations_ms = sorted(1000 * call.duration_s for call in phase_calls if call.kind == kind)
                p99_ms = durations_ms[len(durations_ms) * 99 // 100]
                figures.append(f"{p99_ms:.1f}/{durations_ms[-1]:.0f}")
                if kind != "sql":
                    max_ratio = max(max_ratio, p99_ms / reference_ms.setdefault(kind, p99_ms))
            phase_failed_count = sum(call.error is not None for call in phase_calls)
            failed_count += phase_failed_count
            lines.append(f"{name} {ended_at - started_at:.0f}s failed={phase_failed_count}/{len(phase_calls)} "
                         + " ".join(figures))
        target = "missed" if failed_count > 0 or max_ratio > MAX_P99_RATIO else "met" if is_complete else "untested"
        return "\n".join([*lines, f"{facts} max_p99_ratio={max_ratio:.1f} target={target}"])


def count_current_listings(deployment: Deployment) -> int:
    return len(deployment.database.run_sql("SELECT key_prefix FROM fencecache.listing WHERE state = 'current'"))


def install_products(deployment: Deployment, row_count: int, orders: list[str]) -> None:
    """Installs the table product with a view and one listing for each of orders, and waits until those are built."""
    database = deployment.database
    database.run_sql(f"{PRODUCT_SQL}; {INSERT_SQL.format(1, row_count)}")
    database.run_sql("VACUUM ANALYZE product")
    views: dict[str, Any] = {"product_stock": {"table": "product", "columns": ["stock"]}}
    for index, order in enumerate(orders):
        views[f"listing_{index}"] = {
            "table": "product", "list": True, "key": ["category_id"], "columns": ["id", "price"],
            "order_by": [order], "page_size": 24}
    views_file = database.directory / "views.json"
    views_file.write_text(json.dumps({"views": views}))
    deployment.cluster.run_command(
        "postgres", "install", "--url", database.url, "--table=product", "--views", views_file)
    wait_until(lambda: count_current_listings(deployment) == len(orders), "the listings")


def measure_open_load() -> str:
    """One transaction loads a table with eight listings, stays idle, and commits. The listings then catch up."""
    timeline = Timeline()
    with open_deployment(0) as deployment:
        install_products(deployment, 1000, ORDERS)
        with record_calls(deployment) as calls, deployment.database.open_session() as session:
            timeline.record_idle_reference()
            row_count = 0
            with timeline.record_phase("open"):
                session.execute("BEGIN")
                while row_count < LOAD_ROW_COUNT and timeline.has_time():
                    session.execute(INSERT_SQL.format(1001 + row_count, 1000 + row_count + LOAD_CHUNK_ROW_COUNT))
                    row_count += LOAD_CHUNK_ROW_COUNT
                time.sleep(5)
            with timeline.record_phase("committed"):
                session.execute("COMMIT")
                time.sleep(20)
                while count_current_listings(deployment) < len(ORDERS) and timeline.has_time():
                    time.sleep(1)
        return timeline.format_report(
            calls, f"row_count={row_count}/{LOAD_ROW_COUNT} current_listings={count_current_listings(deployment)}",
            row_count >= LOAD_ROW_COUNT)


def fill_cache(deployment: Deployment) -> None:
    """Reads every product, so that an invalidation that visits the cache's entries is slow."""
    def read_products(first_id: int) -> list[bytes | None] | None:
        try:
            return list(gateway.mget([f"product:{row_id}" for row_id in range(first_id, first_id + 500)]))
        except redis.ResponseError:
            return None  # These misses can exceed primary_reads_per_s.

    with deployment.cluster.connect_gateway() as gateway:
        for first_id in range(1, PRODUCT_COUNT + 1, 500):
            if None in wait_until(partial(read_products, first_id), "the products"):
                raise AssertionError(f"a product from first_id={first_id} is absent")


def measure_grant() -> str:
    """One statement changes the privileges of many cached tables, which invalidates them. This is repeated."""
    timeline = Timeline()
    tables = ", ".join(f"other_{index}" for index in range(GRANTED_TABLE_COUNT))
    with open_deployment(0, GRANTED_TABLE_COUNT) as deployment:
        install_products(deployment, PRODUCT_COUNT, [])
        fill_cache(deployment)
        with record_calls(deployment) as calls, deployment.database.open_session() as session:
            timeline.record_idle_reference()
            with timeline.record_phase("grants"):
                for index in range(GRANT_COUNT):
                    session.execute(f"CREATE ROLE reader_{index}; GRANT SELECT ON {tables} TO reader_{index}")
                    time.sleep(GRANT_INTERVAL_S)
        return timeline.format_report(calls, f"table_count={GRANTED_TABLE_COUNT} grant_count={GRANT_COUNT}")


def run_writes(deployment: Deployment, duration_s: int) -> int:
    """Returns the number of transactions."""
    return round(duration_s * dataclasses.replace(deployment, duration_s=duration_s).measure_sql_rate(
        WRITE_SQL, "--client=16", "--jobs=2", f"--rate={TRANSACTIONS_PER_S}"))


def measure_old_snapshot() -> str:
    """A session holds a snapshot, as pg_dump does. The reference has the same writes without it."""
    timeline = Timeline()
    with open_deployment(0) as deployment:
        install_products(deployment, PRODUCT_COUNT, ORDERS[:1])
        with record_calls(deployment) as calls, deployment.database.open_session() as session:
            run_writes(deployment, WARM_UP_S)
            with timeline.record_phase("reference"):
                run_writes(deployment, REFERENCE_S)
            session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            transaction_count = 0
            for name, end_count in {"held": TRANSACTION_COUNT * 3 // 4, "last_quarter": TRANSACTION_COUNT}.items():
                with timeline.record_phase(name):
                    transaction_count += run_writes(deployment, 20)
                    while transaction_count < end_count and timeline.has_time():
                        transaction_count += run_writes(deployment, 20)
            with timeline.record_phase("released"):
                session.execute("COMMIT")
                run_writes(deployment, 20)
        return timeline.format_report(
            calls, f"transaction_count={transaction_count}/{TRANSACTION_COUNT}", transaction_count >= TRANSACTION_COUNT)
