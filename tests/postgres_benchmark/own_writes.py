"""The read of a row through a gateway, after its caller has written it in SQL."""

import random
import statistics
import time
from collections.abc import Iterator
from typing import Any

import psycopg
import redis

from .deployment import ROW_COUNT, Comparison, open_deployment

# Exceeds the minimum interval between probes, as the edits of one user do.
PAUSE_S = 0.003
WARM_UP_RUN_COUNT = 5


def time_write_and_read(database: psycopg.Connection[Any], gateway: redis.Redis) -> tuple[float, float]:
    """Returns the milliseconds of the UPDATE, and those of DB.SYNC and GET in one round trip."""
    row_id = random.randint(1, ROW_COUNT)
    price = random.randint(1, 10**9)
    pipeline = gateway.pipeline(transaction=False)
    pipeline.execute_command("DB.SYNC").get(f"item:{row_id}")
    time.sleep(PAUSE_S)
    started_at = time.perf_counter()
    database.execute("UPDATE item SET price = %s WHERE id = %s", (price, row_id), prepare=True)
    written_at = time.perf_counter()
    value = pipeline.execute()[1]
    read_at = time.perf_counter()
    assert f'"price":{price},' in str(value), f"row_id={row_id} lacks price={price}"
    return 1000 * (written_at - started_at), 1000 * (read_at - written_at)


def compare_latency(duration_s: int, run_count: int) -> Iterator[Comparison]:
    with (open_deployment(duration_s) as deployment,
          psycopg.connect(deployment.database.url.removeprefix("jdbc:"), autocommit=True) as database,
          deployment.cluster.connect_gateway() as gateway):
        for run_index in range(-WARM_UP_RUN_COUNT, run_count):
            samples = deployment.collect_samples(lambda: time_write_and_read(database, gateway))
            write_ms = statistics.median(sample[0] for sample in samples)
            read_ms = statistics.median(sample[1] for sample in samples)
            if run_index >= 0:
                yield Comparison("own_write_read", "ms", read_ms, write_ms)
