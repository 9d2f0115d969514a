"""Commits through a gateway, on one connection. Each sets one integer of a random row."""

import math
import random
import statistics
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import redis
from harness.gateway import draw_permit, put_value

from .deployment import ROW_COUNT, Comparison, Deployment, open_deployment

PIPELINE_DEPTH = 100
WARM_UP_S = 24
MANY_TABLE_COUNT = 1000
UPDATE_SQL = f"""\\set id random(1, {ROW_COUNT})
UPDATE plain_item SET price = :id WHERE id = :id;
"""
PIPELINE_SQL = "\\startpipeline\n" + f"BEGIN;\n{UPDATE_SQL}COMMIT;\n" * PIPELINE_DEPTH + "\\endpipeline\n"


def time_commit(connection: redis.Redis, table: str, includes_draw: bool) -> float:
    row_id = random.randint(1, ROW_COUNT)
    permit = None if includes_draw else draw_permit(connection)
    started_at = time.perf_counter()
    put_value(connection, f"{table}:{row_id}", f'{{"price":{row_id}}}', permit)
    return 1000 * (time.perf_counter() - started_at)


def time_pipeline(connection: redis.Redis, table: str) -> float:
    """Includes the draw of the pipeline's permits."""
    started_at = time.perf_counter()
    permits = connection.execute_command("DB.PERMIT", PIPELINE_DEPTH)
    pipeline = connection.pipeline(transaction=False)
    for row_id, permit in zip(random.sample(range(1, ROW_COUNT + 1), PIPELINE_DEPTH), permits):
        pipeline.execute_command("DB.PUT", f"{table}:{row_id}", f'{{"price":{row_id}}}', "PERMIT", permit)
    pipeline.execute()
    return time.perf_counter() - started_at


def measure_commit_latency(deployment: Deployment, table: str = "item", includes_draw: bool = False) -> float:
    with deployment.cluster.connect_gateway() as connection:
        return statistics.median(deployment.collect_samples(partial(time_commit, connection, table, includes_draw)))


def measure_pipeline_rate(deployment: Deployment, table: str) -> float:
    with deployment.cluster.connect_gateway() as connection:
        return PIPELINE_DEPTH / statistics.mean(deployment.collect_samples(partial(time_pipeline, connection, table)))


def warm_up(deployment: Deployment) -> None:
    """Lets the JVMs compile the commit path."""
    def run_commits(measure: Callable[[Deployment, str], float]) -> None:
        for table in ["item", "checked_item"] * math.ceil(WARM_UP_S / 2 / deployment.duration_s):
            # Concurrent writers can supersede each other.
            try:
                measure(deployment, table)
            except redis.ResponseError:
                continue

    with ThreadPoolExecutor() as executor:
        list(executor.map(run_commits, [measure_pipeline_rate, measure_commit_latency, measure_commit_latency]))


def compare_latency(duration_s: int, run_count: int) -> Iterator[Comparison]:
    with open_deployment(duration_s) as deployment:
        warm_up(deployment)
        for _ in range(run_count):
            plain_ms = deployment.measure_sql_latency(UPDATE_SQL)
            yield Comparison("commit_latency", "ms", measure_commit_latency(deployment), plain_ms)
            yield Comparison(
                "commit_latency_with_draw", "ms", measure_commit_latency(deployment, includes_draw=True), plain_ms)


def compare_pipeline_rate(duration_s: int, run_count: int) -> Iterator[Comparison]:
    """Updates do not evaluate the default of dated_item. The check of checked_item gives each its own transaction."""
    with open_deployment(duration_s) as deployment:
        warm_up(deployment)
        for _ in range(run_count):
            plain_rate = PIPELINE_DEPTH * deployment.measure_sql_rate(PIPELINE_SQL)
            for suffix, table in {"": "item", "_with_default": "dated_item", "_unshared": "checked_item"}.items():
                product_rate = measure_pipeline_rate(deployment, table)
                yield Comparison(f"pipeline_rate{suffix}", "per_s", product_rate, plain_rate)


def compare_table_counts(duration_s: int, run_count: int) -> Iterator[Comparison]:
    """The reference is a second deployment without the further tables."""
    with open_deployment(duration_s, MANY_TABLE_COUNT) as large, open_deployment(duration_s) as small:
        warm_up(large)
        warm_up(small)
        for _ in range(run_count):
            yield Comparison(
                "commit_latency_1000_tables", "ms", measure_commit_latency(large), measure_commit_latency(small))
