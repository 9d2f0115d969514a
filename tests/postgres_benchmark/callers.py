"""Calls of the table item at fixed rates, whose answers are checked, while a benchmark disturbs other tables."""

import contextlib
import itertools
import json
import multiprocessing
import queue
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from threading import Event
from typing import Any

import psycopg
import redis
from harness.gateway import put_value

from .deployment import ROW_COUNT, Deployment

# A call waits for a free connection only if calls take longer than this on average.
MAX_MEAN_DURATION_S = 0.25
MAX_DURATION_S = 600
# Each kind of call has its own rows. Only misses use more than this many.
RANGE_ROW_COUNT = 1000


@dataclass(frozen=True)
class Call:
    """duration_s counts from due_at, so a stall delays every call that falls due during it."""

    kind: str
    due_at: float
    duration_s: float
    error: str | None


@dataclass(frozen=True)
class Connections:
    gateway: redis.Redis
    session: psycopg.Connection[Any] | None


def check_row(gateway: redis.Redis, row_id: int, expected_price: int) -> None:
    row = json.loads(gateway.get(f"item:{row_id}") or "{}")
    if (row.get("id"), row.get("price")) != (row_id, expected_price):
        raise AssertionError(f"row_id={row_id} has price={row.get('price')}, not expected_price={expected_price}")


def update_row(connections: Connections, table: str, row_id: int, price: int) -> None:
    assert connections.session
    connections.session.execute(f"UPDATE {table} SET price = %s WHERE id = %s", (price, row_id), prepare=True)


def run_hit(connections: Connections, index: int) -> None:
    check_row(connections.gateway, 1 + index % RANGE_ROW_COUNT, 0)


def run_miss(connections: Connections, index: int) -> None:
    check_row(connections.gateway, ROW_COUNT - index % (ROW_COUNT - 3 * RANGE_ROW_COUNT), 0)


def run_sync(connections: Connections, index: int) -> None:
    row_id = 1 + RANGE_ROW_COUNT + index % RANGE_ROW_COUNT
    update_row(connections, "item", row_id, index)
    connections.gateway.execute_command("DB.SYNC")
    check_row(connections.gateway, row_id, index)


def run_commit(connections: Connections, index: int) -> None:
    row_id = 1 + 2 * RANGE_ROW_COUNT + index % RANGE_ROW_COUNT
    put_value(connections.gateway, f"item:{row_id}", f'{{"price":{index}}}')
    check_row(connections.gateway, row_id, index)


def run_sql(connections: Connections, index: int) -> None:
    """The floor: a write that fencecache has no part in."""
    update_row(connections, "plain_item", 1 + index % RANGE_ROW_COUNT, index)


# The function and the calls per second of each kind.
KINDS: dict[str, tuple[Callable[[Connections, int], None], int]] = {
    "hit": (run_hit, 500), "miss": (run_miss, 200), "sync": (run_sync, 40), "commit": (run_commit, 40),
    "sql": (run_sql, 40)}


def run_calls(deployment: Deployment, kind: str, has_ended: Event) -> list[Call]:
    """Runs in a process of its own, so that no other kind holds the interpreter's lock."""
    def time_call(index: int, due_at: float) -> Call:
        connections = idle_connections.get()
        error = None
        try:
            run_call(connections, index)
        except redis.RedisError as exception:
            error = str(exception)
        finally:
            idle_connections.put(connections)
        return Call(kind, due_at, time.monotonic() - due_at, error)

    run_call, calls_per_s = KINDS[kind]
    connection_count = round(calls_per_s * MAX_MEAN_DURATION_S)
    idle_connections: queue.LifoQueue[Connections] = queue.LifoQueue()
    with contextlib.ExitStack() as stack:
        for _ in range(connection_count):
            idle_connections.put(Connections(
                stack.enter_context(deployment.cluster.connect_gateway()),
                stack.enter_context(deployment.database.open_session()) if kind in ("sync", "sql") else None))
        executor = stack.enter_context(ThreadPoolExecutor(connection_count))
        # Each call of has_ended is a round trip to another process.
        end_waiter = stack.enter_context(ThreadPoolExecutor(1)).submit(has_ended.wait, MAX_DURATION_S)
        started_at = time.monotonic()
        futures = []
        for index in itertools.takewhile(lambda _: not end_waiter.done(), itertools.count()):
            due_at = started_at + index / calls_per_s
            time.sleep(max(0, due_at - time.monotonic()))
            futures.append(executor.submit(time_call, index, due_at))
    return [future.result() for future in futures]


@contextlib.contextmanager
def record_calls(deployment: Deployment) -> Iterator[list[Call]]:
    """Yields a list that has the calls once the block has ended. A wrong answer then raises AssertionError."""
    calls: list[Call] = []
    with multiprocessing.Manager() as manager, ProcessPoolExecutor(len(KINDS)) as executor:
        has_ended = manager.Event()
        futures = [executor.submit(run_calls, deployment, kind, has_ended) for kind in KINDS]
        try:
            yield calls
        finally:
            has_ended.set()
        for future in futures:
            calls.extend(future.result())
