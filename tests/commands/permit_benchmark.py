"""Measures the latency of one writer's writes through a gateway, with and without a permit, on both databases."""

import argparse
import contextlib
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from harness import Cluster, Database, open_temporary_cluster
from resends.clients import Client, HttpClient, RedisPyClient, Write

SETTINGS = {"gateway": {"redis_write_modes": {"gateway-1": "commit"}}}
TOPOLOGY = ("--relays=1", "--caches=1", "--gateways=1")


def measure_writes(client: Client, write_count: int) -> dict[str, list[float]]:
    """Alternates the two kinds of write. Returns the seconds of each step."""
    samples = defaultdict(list)
    for index in range(write_count):
        writes: list[Write] = [(f"item:{index % 100}", f'{{"edit":"{index:01000}"}}')]
        started_at = time.monotonic()
        client.commit_writes(writes, None)
        plain_ended_at = time.monotonic()
        writes = [(f"item:{100 + index % 100}", writes[0][1])]
        permit = client.draw_permit()
        drawn_at = time.monotonic()
        client.commit_writes(writes, permit)
        samples["plain_write"].append(plain_ended_at - started_at)
        samples["draw"].append(drawn_at - plain_ended_at)
        samples["draw_and_write"].append(time.monotonic() - plain_ended_at)
    return samples


def print_latencies(database_name: str, cluster: Cluster, write_count: int) -> None:
    (gateway,) = cluster.list_nodes("gateway")
    credential = cluster.read_credential("commit")
    clients = {
        "resp": RedisPyClient(gateway["resp_port"], credential), "http": HttpClient(gateway["http_port"], credential)}
    for protocol, client in clients.items():
        with contextlib.closing(client):
            measure_writes(client, write_count)
            for step, samples in measure_writes(client, write_count).items():
                percentiles = statistics.quantiles(samples, n=100)
                print(
                    f"database={database_name} {protocol=!s} {step=!s}",
                    f"p50_ms={percentiles[49] * 1000:.2f} p99_ms={percentiles[98] * 1000:.2f}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--write-count", type=int, default=1000, help="per kind, after as many for warm-up")
    write_count = parser.parse_args().write_count
    with open_temporary_cluster() as cluster:
        cluster.start_with_settings(SETTINGS, *TOPOLOGY, "--replicas=0")
        print_latencies("store", cluster, write_count)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fencecache-")))
        directory.chmod(0o755)
        database = Database(directory / "postgres")
        database.create_primary()
        stack.callback(database.stop_server)
        database.run_sql("CREATE TABLE item (id text PRIMARY KEY, edit text)")
        cluster = stack.enter_context(open_temporary_cluster())
        cluster.run_command("postgres", "install", "--url", database.url, "--table", "item")
        cluster.start_with_settings(SETTINGS, *TOPOLOGY, "--postgres-url", database.url)
        print_latencies("postgres", cluster, write_count)


if __name__ == "__main__":
    main()
