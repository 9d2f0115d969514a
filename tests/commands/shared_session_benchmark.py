"""Measures what the shared session costs several gateways. See journal/gateway-session.md.

Each gateway gets its own load on the same 100,000 keys of 1 KiB. Rates are sums over the gateways,
and latencies are those of the slowest.
"""

import argparse
import csv
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager

from harness import open_temporary_cluster

PUT = ["DB.PUT", "key:__rand_int__", "x" * 1024]
GET = ["GET", "key:__rand_int__"]
TIMEOUT_SECONDS = 120


@contextmanager
def start_cluster(gateway_count: int, shared_session: bool) -> Iterator[list[int]]:
    """Yields the gateways' RESP ports."""
    # redis-benchmark cannot draw permits.
    modes = {f"gateway-{index + 1}": "commit" for index in range(gateway_count)}
    settings = {"authentication": False, "gateway": {"shared_session": shared_session, "redis_write_modes": modes}}
    with open_temporary_cluster() as cluster:
        cluster.start_with_settings(settings, "--caches=2", "--replicas=2", f"--gateways={gateway_count}")
        yield [node["resp_port"] for node in cluster.list_nodes("gateway")]


@contextmanager
def start_loads(
    ports: list[int], connection_count: int, depth: int, request_count: int, command: list[str]
) -> Iterator[list[subprocess.Popen[str]]]:
    options = f"--csv -r 100000 -c {connection_count} -P {depth} -n {request_count}".split()
    loads = [
        subprocess.Popen(
            ["redis-benchmark", "-p", str(port), *options, *command],
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )
        for port in ports
    ]
    try:
        yield loads
    finally:
        for load in loads:
            load.kill()
            load.wait()


def measure_load(
    ports: list[int], connection_count: int, depth: int, request_count: int, command: list[str]
) -> str:
    rows: list[dict[str, str]] = []
    with start_loads(ports, connection_count, depth, request_count, command) as loads:
        for load in loads:
            output, error_output = load.communicate(timeout=TIMEOUT_SECONDS)
            if load.returncode != 0:
                raise RuntimeError(f"redis-benchmark failed: {error_output}")
            rows += csv.DictReader(output.splitlines())
    rate = sum(float(row["rps"]) for row in rows)
    p50, p99 = (max(float(row[f"{name}_latency_ms"]) for row in rows) for name in ("p50", "p99"))
    return f"requests_per_s={rate:.0f} p50_ms={p50} p99_ms={p99}"


def measure_cluster(ports: list[int]) -> dict[str, str]:
    measure_load(ports, 8, 16, 300_000 // len(ports), PUT)
    measure_load(ports, 4, 1, 100_000, GET)
    measure_load(ports, 50, 16, 3_000_000, GET)
    results = {
        "get": measure_load(ports, 50, 16, 3_000_000, GET),
        "put": measure_load(ports[:1], 1, 1, 2000, PUT),
    }
    with start_loads(ports[:1], 4, 1, 1_000_000, PUT) as writers:
        results["get_with_puts"] = measure_load(ports, 50, 16, 2_000_000, GET)
        if writers[0].poll() is not None:
            raise RuntimeError(f"the writer ended with exit_code={writers[0].returncode}")
    return results


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/bench-gateways session", description=__doc__)
    parser.add_argument("--shared-session", choices=["true", "false"], default="true")
    parser.add_argument("--gateways", type=int, nargs="+", default=[1, 4])
    arguments = parser.parse_args()
    for gateway_count in arguments.gateways:
        with start_cluster(gateway_count, arguments.shared_session == "true") as ports:
            for name, result in measure_cluster(ports).items():
                print(f"gateways={gateway_count} {name} {result}", flush=True)


if __name__ == "__main__":
    main()
