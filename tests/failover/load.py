"""Open-loop callers, each in its own process so that one's interpreter lock delays no other."""

import contextlib
import json
import multiprocessing
import os
import queue
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
import redis
from harness import wait_until

from .history import Call, Operation

ROW_COUNT = 2000
WRITTEN_ROW_COUNT = 100
MAX_DURATION_S = 3600
THREAD_COUNT = 48
CALLS_PER_S = {Operation.READ: 150, Operation.COMMIT: 20, Operation.CACHED_SQL: 20, Operation.UNCACHED_SQL: 20}
SATURATION_ERROR = "all threads are waiting"
CONTEXT = multiprocessing.get_context("fork")


def try_connect(pool: redis.ConnectionPool) -> bool:
    with contextlib.suppress(redis.RedisError):
        pool.release(pool.get_connection("GET"))
        return True
    return False


class Caller:
    """Makes the calls of one operation. Commits write the even rows, and SQL the odd ones."""

    def __init__(self, operation: Operation, gateways: list[redis.Redis], database_addresses: list[str],
                 find_leader: Callable[[], str]) -> None:
        self.operation = operation
        self.gateways = gateways
        self.database_addresses = database_addresses
        self.find_leader = find_leader
        self.idle_connections: dict[str, queue.SimpleQueue[psycopg.Connection[Any]]] = {
            address: queue.SimpleQueue() for address in database_addresses}

    def open_connections(self) -> None:
        """Fills the pools. Otherwise one short delay would start a TLS handshake in every thread."""
        for pool in (gateway.connection_pool for gateway in self.gateways):
            wait_until(lambda: try_connect(pool), "the gateway accepts connections", timeout_s=180)
            start_s = time.monotonic()
            with ThreadPoolExecutor(THREAD_COUNT) as executor:
                connections = list(executor.map(pool.get_connection, ["GET"] * THREAD_COUNT))
            print(f"Opened connection_count={THREAD_COUNT} in duration_s={time.monotonic() - start_s:.2f}", flush=True)
            for connection in connections:
                pool.release(connection)

    def make_call(self, number: int, start_s: float) -> Call:
        row_id = 2 * (number % WRITTEN_ROW_COUNT) + (self.operation is not Operation.COMMIT)
        sequence, error = number, ""
        try:
            if self.operation is Operation.READ:
                row_id = random.randrange(random.choice([2 * WRITTEN_ROW_COUNT, ROW_COUNT]))
                row = json.loads(random.choice(self.gateways).get(f"item:{row_id}") or "{}")
                sequence = row["sequence"] if row.get("id") == row_id else -1
            elif self.operation is Operation.COMMIT:
                gateway = random.choice(self.gateways)
                permit = gateway.execute_command("DB.PERMIT")
                # A later call for this row must draw its permit later, so that the sequence only rises.
                if time.monotonic() - start_s >= WRITTEN_ROW_COUNT / CALLS_PER_S[self.operation]:
                    raise TimeoutError("the permit arrived late")
                value = json.dumps({"sequence": sequence})
                gateway.execute_command("DB.PUT", f"item:{row_id}", value, "PERMIT", permit)
            else:
                self.update_row(row_id, sequence)
        except (redis.RedisError, psycopg.Error, TimeoutError) as exception:
            error = " ".join(f"{type(exception).__name__} {exception}".split())
        return Call(self.operation, row_id, sequence, start_s, time.monotonic(), error)

    def update_row(self, row_id: int, sequence: int) -> None:
        address = self.find_leader()
        try:
            connection = self.idle_connections[address].get_nowait()
        except queue.Empty:
            connection = psycopg.connect(
                host=address, user="shop", dbname="shop", autocommit=True, connect_timeout=2, tcp_user_timeout=2000,
                keepalives_idle=1, keepalives_interval=1)
        # PostgreSQL reports a commit whose wait for the standby was interrupted only with a warning.
        warnings: list[psycopg.errors.Diagnostic] = []
        connection.add_notice_handler(warnings.append)
        try:
            table = "item" if self.operation is Operation.CACHED_SQL else "uncached"
            statement = f"UPDATE {table} SET sequence = greatest(sequence, %s) WHERE id = %s"
            connection.execute(statement, (sequence, row_id))
            if warnings:
                raise psycopg.OperationalError("the commit may not have been replicated")
        except psycopg.Error:
            connection.close()
            raise
        connection.remove_notice_handler(warnings.append)
        self.idle_connections[address].put(connection)


class Load:
    """Runs a caller of each operation, and collects their calls."""

    def __init__(self, create_caller: Callable[[Operation], Caller]) -> None:
        self.calls: list[Call] = []
        self.finished_calls: multiprocessing.Queue[Call] = CONTEXT.Queue()
        self.stop_event = CONTEXT.Event()
        self.processes = [CONTEXT.Process(target=self.run_caller, args=(create_caller(operation),), daemon=True)
                          for operation in Operation]
        for process in self.processes:
            process.start()

    def run_caller(self, caller: Caller) -> None:
        """Records a call as failed at once if all threads are waiting, as a full connection pool would."""
        os.setsid()  # See Host.start_process.
        # redis-py would load the system's authorities for each new connection, which stalls the caller for seconds.
        os.environ["SSL_CERT_FILE"] = os.devnull
        if caller.operation is Operation.READ:
            caller.open_connections()
        rate_hz = CALLS_PER_S[caller.operation]
        free_threads = CONTEXT.Semaphore(THREAD_COUNT)
        first_start_s = time.monotonic()

        def record_call(number: int, start_s: float) -> None:
            self.finished_calls.put(caller.make_call(number, start_s))
            free_threads.release()

        with ThreadPoolExecutor(THREAD_COUNT) as executor:
            for number in range(1, MAX_DURATION_S * rate_hz):
                if self.stop_event.is_set():
                    break
                start_s = first_start_s + number / rate_hz
                time.sleep(max(0, start_s - time.monotonic()))
                if free_threads.acquire(block=False):
                    executor.submit(record_call, number, start_s)
                else:
                    self.finished_calls.put(Call(caller.operation, -1, 0, start_s, start_s, SATURATION_ERROR))

    def collect_calls(self) -> list[Call]:
        while not self.finished_calls.empty():
            self.calls.append(self.finished_calls.get())
        return self.calls

    def stop_callers(self) -> list[Call]:
        self.stop_event.set()
        deadline_s = time.monotonic() + 60
        for process in self.processes:
            while process.is_alive() and time.monotonic() < deadline_s:
                self.collect_calls()
                process.join(0.1)
            process.kill()
        return self.collect_calls()
