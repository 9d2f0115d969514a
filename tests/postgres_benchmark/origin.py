"""What an origin's misses, rounds and idle time cost."""

import random
import statistics
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import redis

from .deployment import ROW_COUNT, Comparison, Deployment, open_deployment

MANY_TABLE_COUNT = 1000
PARTITION_COUNT = 1500
IDLE_DURATION_S = 20
WARM_UP_RUN_COUNT = 5
MISS_COUNT = 2000
SELECT_SQL = f"\\set id random(1, {ROW_COUNT})\nSELECT row_to_json(t) FROM plain_item t WHERE id = :id;"


def create_miss_timer(deployment: Deployment, table: str) -> Callable[[], float]:
    """Returns a function that measures reads of rows that nobody has read."""
    row_ids = random.sample(range(1, ROW_COUNT + 1), ROW_COUNT)

    def time_miss(connection: redis.Redis) -> float:
        key = f"{table}:{row_ids.pop()}"
        started_at = time.perf_counter()
        connection.get(key)
        return 1000 * (time.perf_counter() - started_at)

    def measure_misses() -> float:
        with deployment.cluster.connect_gateway() as connection:
            return statistics.median(time_miss(connection) for _ in range(MISS_COUNT))

    for _ in range(WARM_UP_RUN_COUNT):
        measure_misses()
    return measure_misses


def measure_round_latency(deployment: Deployment) -> float:
    """Times a probe after a write, for which the origin must append a batch."""
    def time_probe() -> float:
        session.execute("UPDATE item SET price = price + 1 WHERE id = %s", [random.randint(1, ROW_COUNT)])
        started_at = time.perf_counter()
        connection.execute_command("DB.SYNC")
        return 1000 * (time.perf_counter() - started_at)

    with deployment.database.open_session() as session, deployment.cluster.connect_gateway() as connection:
        return statistics.median(deployment.collect_samples(time_probe))


def compare_miss_latency(duration_s: int, run_count: int) -> Iterator[Comparison]:
    """A miss passes the gateway, a cache node and the origin."""
    with open_deployment(duration_s) as deployment:
        measure_misses = create_miss_timer(deployment, "item")
        for _ in range(run_count):
            yield Comparison("miss_latency", "ms", measure_misses(), deployment.measure_sql_latency(SELECT_SQL))


def compare_partition_counts(duration_s: int, run_count: int) -> Iterator[Comparison]:
    """The reference is a miss of a plain table with the same rows."""
    with open_deployment(duration_s) as deployment:
        database = deployment.database
        database.run_sql("CREATE TABLE split_item (LIKE item INCLUDING ALL) PARTITION BY RANGE (id)")
        range_size = ROW_COUNT // PARTITION_COUNT + 1
        database.run_sql(";".join(
            f"CREATE TABLE split_item_{index} PARTITION OF split_item"
            f" FOR VALUES FROM ({index * range_size}) TO ({(index + 1) * range_size})"
            for index in range(PARTITION_COUNT)))
        database.run_sql("INSERT INTO split_item TABLE item")
        database.run_sql("VACUUM ANALYZE")
        deployment.cluster.run_command("postgres", "install", "--url", database.url, "--table=split_item")
        measure_split, measure_plain = (create_miss_timer(deployment, table) for table in ["split_item", "item"])
        for _ in range(run_count):
            yield Comparison(f"miss_latency_{PARTITION_COUNT}_partitions", "ms", measure_split(), measure_plain())


def compare_round_latency(duration_s: int, run_count: int) -> Iterator[Comparison]:
    """The reference is a second deployment without the further tables."""
    with open_deployment(duration_s, MANY_TABLE_COUNT) as large, open_deployment(duration_s) as small:
        for deployment in [large, small] * WARM_UP_RUN_COUNT:
            measure_round_latency(deployment)
        for _ in range(run_count):
            yield Comparison(
                f"round_latency_{MANY_TABLE_COUNT}_tables", "ms",
                measure_round_latency(large), measure_round_latency(small))


def measure_server_cores(deployment: Deployment) -> float:
    """Returns the CPU time per second of the server's processes, without those that end meanwhile."""
    postmaster_id = (deployment.database.directory / "postmaster.pid").read_text().split()[0]

    def read_cpu_nanos() -> dict[str, int]:
        nanos_by_id = {}
        for process_id in Path(f"/proc/{postmaster_id}/task/{postmaster_id}/children").read_text().split():
            try:
                nanos_by_id[process_id] = int(Path(f"/proc/{process_id}/schedstat").read_text().split()[0])
            except (FileNotFoundError, ProcessLookupError):
                continue
        return nanos_by_id

    start_nanos = read_cpu_nanos()
    time.sleep(IDLE_DURATION_S)
    return sum(
        nanos - start_nanos.get(process_id, 0) for process_id, nanos in read_cpu_nanos().items()
    ) / (IDLE_DURATION_S * 1e9)


def compare_idle_cpu(duration_s: int, run_count: int) -> Iterator[Comparison]:
    """The reference is one core."""
    for table_count in [0, MANY_TABLE_COUNT]:
        with open_deployment(duration_s, table_count) as deployment:
            measure_server_cores(deployment)
            for _ in range(run_count):
                yield Comparison(f"idle_cpu_{table_count}_further_tables", "cores", measure_server_cores(deployment), 1)
