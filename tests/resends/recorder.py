"""Runs writers of each library while gateways are killed, and records their edits."""

import contextlib
import itertools
import json
import math
import os
import random
import signal
import threading
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import redis
from harness import Cluster

from .clients import Client, CommandError, HttpClient, RedisPyClient, Write, start_ioredis, start_lettuce
from .history import Edit, Read, Value
from .proxy import HOST, FaultyProxy

LIBRARIES: dict[str, tuple[str, Callable[[int, str], Client]]] = {
    "redis-py": ("resp_port", RedisPyClient),
    "ioredis": ("resp_port", start_ioredis),
    "Lettuce": ("resp_port", start_lettuce),
    "HTTP": ("http_port", HttpClient),
}
WRITERS_PER_LIBRARY = 3
# Writers then move to new keys, so that a late copy's revert remains until the final reads.
EDITS_PER_KEY_SET = 48
KEYS_PER_SET = 8
COMMITS_BETWEEN_KILLS = 60
TIMEOUT_S = 180
INVALID_REQUEST_CODES = ("ERR", "REJECTED", "NOPERM", "EXPIRED", "CONFLICT", "HISTORYCHANGED")


def decode_value(row: bytes | None) -> Value:
    return None if row is None else str(json.loads(row)["edit"])


class Recorder:
    """Without uses_permits, a transaction is a sequence of plain writes, as the remainder of a cut MULTI is."""

    def __init__(self, cluster: Cluster, uses_permits: bool) -> None:
        self.cluster = cluster
        self.uses_permits = uses_permits
        self.credential = cluster.read_credential("commit")
        self.gateways = cluster.list_nodes("gateway")
        self.edits: list[Edit] = []
        self.reads: list[Read] = []
        self.commit_counts: Counter[str] = Counter()
        self.fault_counts: Counter[str] = Counter()
        self.edit_indexes = itertools.count()
        self.stopped = threading.Event()

    def record_run(self, kill_count: int) -> None:
        with contextlib.ExitStack() as stack:
            proxies = {
                name: stack.enter_context(FaultyProxy([gateway[name] for gateway in self.gateways]))
                for name in ("resp_port", "http_port")}
            clients = {
                library: stack.enter_context(contextlib.closing(start(proxies[port_name].port, self.credential)))
                for library, (port_name, start) in LIBRARIES.items()}
            # Lettuce reconnects by itself only after its first handshake has succeeded.
            self.wait_until_connected(clients["Lettuce"])
            for proxy in proxies.values():
                proxy.injects_faults = True
            executor = stack.enter_context(ThreadPoolExecutor(1 + len(LIBRARIES) * WRITERS_PER_LIBRARY))
            stack.callback(self.stopped.set)
            tasks = [executor.submit(self.read_recent_keys)]
            tasks += [executor.submit(self.write_edits, *entry) for entry in [*clients.items()] * WRITERS_PER_LIBRARY]
            for kill_index in range(kill_count):
                self.wait_for_commits(tasks)
                gateway = self.cluster.list_nodes("gateway")[kill_index % len(self.gateways)]
                os.kill(gateway["pid"], signal.SIGKILL)
                self.cluster.run_command("restart", gateway["id"])
            self.wait_for_commits(tasks)
        for task in tasks:
            task.result()
        for proxy in proxies.values():
            self.fault_counts += proxy.fault_counts
        self.read_final_rows()

    @staticmethod
    def wait_until_connected(client: Client) -> None:
        with contextlib.suppress(CommandError):
            client.draw_permit()

    def wait_for_commits(self, tasks: list[Future[None]]) -> None:
        expected_counts = {library: self.commit_counts[library] + COMMITS_BETWEEN_KILLS for library in LIBRARIES}
        deadline = time.monotonic() + TIMEOUT_S
        while any(self.commit_counts[library] < count for library, count in expected_counts.items()):
            for task in filter(Future.done, tasks):
                task.result()
            if time.monotonic() > deadline:
                raise TimeoutError(f"commit_counts={self.commit_counts} is below expected_counts={expected_counts}")
            time.sleep(0.05)

    def write_edits(self, library: str, client: Client) -> None:
        unresolved: list[tuple[Edit, str | None]] = []
        while not self.stopped.wait(0.02):
            if unresolved and random.random() < 0.5:
                # The application repeats a write after an error, possibly after its own later ones.
                edit, permit = unresolved.pop(random.randrange(len(unresolved)))
            else:
                edit = self.create_edit(library)
                try:
                    permit = client.draw_permit() if self.uses_permits else None
                except CommandError:
                    continue
                edit.sent_at = time.monotonic()
                self.edits.append(edit)
            self.send_edit(client, edit, permit)
            # Some resolved edits are repeated too, and some unresolved ones are abandoned.
            if random.random() < (0.1 if edit.versions or edit.is_superseded else 0.7):
                unresolved.append((edit, permit))

    def create_edit(self, library: str) -> Edit:
        index = next(self.edit_indexes)
        key = f"item:{index // EDITS_PER_KEY_SET}-{random.randrange(KEYS_PER_SET)}"
        return Edit(f"edit{index}", library, key, random.random() < 0.15, random.random() < 0.5, time.monotonic())

    def send_edit(self, client: Client, edit: Edit, permit: str | None) -> None:
        row = f'{{"edit":"{edit.name}"}}'
        writes: list[Write] = [(key, row) for key in edit.list_own_keys()]
        key_index = len(writes) // 2
        writes.insert(key_index, (edit.key, None if edit.is_delete else row))
        try:
            if self.uses_permits:
                versions = client.commit_writes(writes, permit)
            else:
                versions = [client.commit_writes([write], None)[0] for write in writes]
        except CommandError as error:
            if str(error).startswith(INVALID_REQUEST_CODES):
                raise
            edit.is_superseded |= str(error).startswith("SUPERSEDED")
            return
        edit.versions.add(versions[key_index])
        edit.confirmed_at = min(edit.confirmed_at, time.monotonic())
        self.commit_counts[edit.library] += 1

    def connect_directly(self, gateway: dict[str, Any]) -> redis.Redis:
        return redis.Redis(HOST, gateway["resp_port"], password=self.credential, single_connection_client=True)

    def read_recent_keys(self) -> None:
        while not self.stopped.wait(0.05):
            with contextlib.suppress(redis.RedisError), self.connect_directly(random.choice(self.gateways)) as reader:
                for key in {edit.key for edit in self.edits[-EDITS_PER_KEY_SET:]}:
                    started_at = time.monotonic()
                    row = reader.execute_command("DB.GET", key, "PRIMARY")[0]
                    self.reads.append(Read(key, started_at, decode_value(row)))

    def read_final_rows(self) -> None:
        """A commit can still be in progress, so own rows are read again once one of them is known to exist."""
        transactions = [edit for edit in self.edits if edit.is_transaction]
        shared_keys = sorted({edit.key for edit in self.edits})
        own_keys = [key for edit in transactions for key in edit.list_own_keys()]
        earlier_rows = self.read_rows(own_keys)
        started_at = time.monotonic()
        self.reads += [Read(key, started_at, value) for key, value in self.read_rows(shared_keys).items()]
        later_rows = self.read_rows(own_keys)
        for edit in transactions:
            if any(earlier_rows[key] for key in edit.list_own_keys()):
                edit.own_rows = [later_rows[key] is not None for key in edit.list_own_keys()]
                edit.confirmed_at = min(edit.confirmed_at, math.nextafter(started_at, 0))
            elif not any(later_rows[key] for key in edit.list_own_keys()):
                edit.own_rows = [False, False]

    def read_rows(self, keys: list[str]) -> dict[str, Value]:
        values: dict[str, Value] = {}
        deadline = time.monotonic() + TIMEOUT_S
        with self.connect_directly(self.gateways[0]) as reader:
            while batch := keys[len(values):len(values) + 100]:
                try:
                    reader.execute_command("DB.SYNC")
                    values.update(zip(batch, map(decode_value, reader.mget(batch))))
                except redis.ResponseError:
                    if time.monotonic() > deadline:
                        raise
                    time.sleep(0.1)
        return values
