"""Patroni and fencecache on separate hosts, under recorded load."""

import contextlib
import json
import signal
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import redis
from harness import FENCECACHE, Cluster, wait_until
from harness.hosts import Host, enter_private_network
from harness.patroni import PatroniCluster

from .history import STALENESS_BOUND_S, Call, Operation, list_violations
from .load import CONTEXT, ROW_COUNT, SATURATION_ERROR, Caller, Load
from .report import format_event


class Deployment:
    """Three database hosts with an origin each, one that fencecache does not list, and one for the other nodes."""

    def __init__(self, directory: Path, is_strict: bool) -> None:
        self.directory = directory
        self.hosts = [Host(number, directory) for number in range(1, 6)]
        *self.listed_hosts, self.unlisted_host, self.cache_host = self.hosts
        self.patroni = PatroniCluster(directory, self.hosts[:4], self.cache_host, is_strict)
        self.cluster = Cluster(directory / "cluster")
        self.config_file = self.cluster.directory / "fencecache.json"
        self.leader_number = CONTEXT.Value("i", 1)
        self.stop_event = threading.Event()
        self.load: Load

    def install_fencecache(self) -> None:
        self.patroni.run_sql("CREATE ROLE shop LOGIN IN ROLE pg_read_all_stats")
        self.patroni.run_sql("CREATE DATABASE shop OWNER shop")
        self.patroni.run_sql(f"""
            CREATE TABLE item (id int PRIMARY KEY, sequence bigint NOT NULL);
            INSERT INTO item SELECT generate_series(0, {ROW_COUNT - 1}), 0;
            CREATE TABLE uncached (LIKE item INCLUDING ALL);
            INSERT INTO uncached TABLE item""", "shop", "shop")
        urls = [f"jdbc:postgresql://{host.address}/shop?user=shop" for host in self.listed_hosts]
        addresses = [host.address for host in self.listed_hosts]
        other_address = self.cache_host.address
        self.run_on_host(self.hosts[0], "postgres", "install", "--url", urls[0], "--table=item", "--failover=fenced")
        self.run_on_host(
            self.hosts[0], "init", f"--output={self.cluster.directory}", f"--postgres-url={urls[0]}",
            *(f"--postgres-replica-url={url}" for url in urls[1:]), f"--primary-hosts={','.join(addresses[:2])}",
            f"--replica-hosts={','.join(addresses[1:])}", f"--relay-hosts={other_address}",
            *([] if self.patroni.is_strict else ["--asynchronous-standbys=never_promoted"]),
            f"--cache-hosts={other_address}", f"--gateway-hosts={other_address},{other_address}")
        config = json.loads(self.config_file.read_text())
        self.config_file.write_text(json.dumps({**config, "cache_threads": 1, "cache_memory": "64MiB"}))

    def run_on_host(self, host: Host, *arguments: str) -> None:
        subprocess.run([*host.prefix, str(FENCECACHE), *arguments], check=True, timeout=300, stdout=subprocess.DEVNULL)

    def list_members(self, host: Host) -> list[dict[str, Any]]:
        members = json.loads(self.config_file.read_text())["members"]
        return [member for member in members if member["host"] == host.address]

    def start_nodes(self, host: Host) -> None:
        for member in self.list_members(host):
            host.start_process(member["id"], [
                str(FENCECACHE), "node", f"--config={self.config_file}", f"--id={member['id']}",
                f"--data-dir={self.directory / 'data'}"])

    def kill_nodes(self, host: Host) -> None:
        for member in self.list_members(host):
            host.stop_process(member["id"], signal.SIGKILL)

    def restart_host(self, host: Host) -> None:
        host.power_on()
        self.patroni.start_member(host)
        self.start_nodes(host)

    def connect_gateways(self) -> list[redis.Redis]:
        return [
            redis.Redis(member["host"], member["resp_port"], password=self.cluster.read_credential("commit"),
                        socket_timeout=10, ssl=True, ssl_cert_reqs=ssl.CERT_REQUIRED,
                        ssl_ca_certs=str(self.cluster.directory / "secrets" / "ca.pem"))
            for member in self.list_members(self.cache_host) if member["role"] == "gateway"]

    def start_load(self) -> None:
        """The SQL callers follow the leader as a load balancer would that polls Patroni ten times a second."""
        addresses = [host.address for host in self.listed_hosts]
        self.load = Load(lambda operation: Caller(
            operation, self.connect_gateways(), addresses, lambda: addresses[self.leader_number.value - 1]))
        for host in self.listed_hosts:
            threading.Thread(target=self.poll_leader, args=(host,), daemon=True).start()

    def poll_leader(self, host: Host) -> None:
        while not self.stop_event.wait(0.1):
            with contextlib.suppress(OSError):
                self.patroni.call_api(host, "/primary")
                self.leader_number.value = host.number

    def wait_until_served(self, operations: tuple[Operation, ...] = tuple(Operation)) -> None:
        """Waits until calls have succeeded throughout a period that an earlier probe cannot cover."""
        period_s = STALENESS_BOUND_S + 2
        first_start_s = time.monotonic()

        def list_recent_calls() -> list[Call]:
            return [call for call in self.load.collect_calls()[-10_000:]
                    if call.operation in operations and call.end_s > time.monotonic() - period_s]

        def is_served() -> bool:
            # A caller that lacks CPU time sends no call, which says nothing about the cluster.
            calls = [call for call in list_recent_calls() if call.error != SATURATION_ERROR]
            return (time.monotonic() - first_start_s > period_s and not any(call.error for call in calls)
                    and {call.operation for call in calls if call.end_s > time.monotonic() - 1} == set(operations))

        try:
            wait_until(is_served, "calls to succeed", timeout_s=180)
        except RuntimeError:
            errors = {(call.operation.value, call.error) for call in list_recent_calls() if call.error}
            raise AssertionError(f"calls still fail or hang: errors={sorted(errors)[:10]}") from None

    @contextlib.contextmanager
    def record_event(self, name: str) -> Iterator[list[Call]]:
        """Prints the availability during the block. The list then has the calls that started in it."""
        calls: list[Call] = []
        start_s = time.monotonic()
        try:
            yield calls
        finally:
            calls.extend(call for call in self.load.collect_calls() if call.start_s >= start_s)
            print(format_event(name, calls, start_s, time.monotonic()), flush=True)

    def list_violations(self) -> list[str]:
        """Stops the load, and checks its record against the promises and the final rows."""
        calls = self.load.stop_callers()
        print(f"Checking call_count={len(calls)}")
        return list_violations(calls, dict(self.patroni.run_sql("SELECT id, sequence FROM item", "shop", "shop")))


@contextlib.contextmanager
def start_deployment(directory: Path, is_strict: bool) -> Iterator[Deployment]:
    """is_strict selects Patroni's synchronous_mode_strict."""
    deployment = Deployment(directory, is_strict)
    with enter_private_network(), contextlib.ExitStack() as cleanup:
        for host in deployment.hosts:
            host.power_on()
            cleanup.callback(host.power_off)
        deployment.patroni.start_cluster()
        deployment.install_fencecache()
        for host in deployment.hosts:
            deployment.start_nodes(host)
        deployment.start_load()
        cleanup.callback(deployment.load.stop_callers)
        cleanup.callback(deployment.stop_event.set)
        deployment.wait_until_served()
        yield deployment
