"""Compares a gateway with Valkey, nginx's cache and a constant reply in C, each on the same three CPUs.

64 connections read random keys of 1 KiB with a credential: "near" from 8,000 keys that fit the
gateway's near cache of 16 MiB, and "remote" from 200,000. A gateway's CPU time includes its cache
node's. The servers take turns, and the first round is a warm-up. It needs at least six CPUs.
"""

import argparse
import os
import re
import statistics
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, replace
from pathlib import Path

import redis
from harness import FENCECACHE, Cluster, find_free_port, wait_until

KEY_COUNTS = {"near": 8_000, "remote": 200_000}
VALUE_BYTES = 1024
BATCH_SIZE = 16
CPUS = sorted(os.sched_getaffinity(0))
SERVER_CPUS = CPUS[:3]
LOAD_CPUS = CPUS[3:3 + min(8, (len(CPUS) - 3) * 2 // 3)]
CLUSTER_CPUS = CPUS[3 + len(LOAD_CPUS):]


@dataclass(frozen=True)
class Server:
    name: str
    pids: list[int]
    credential: str
    resp_port: int | None = None
    http_port: int | None = None
    is_gateway: bool = False


@dataclass(frozen=True)
class Case:
    name: str
    is_http: bool
    batch_size: int = 1
    depth: int = 1
    keys: str = "near"

    def is_supported(self, server: Server) -> bool:
        port = server.http_port if self.is_http else server.resp_port
        has_peer = self.keys == "near" and not (self.is_http and self.batch_size > 1)
        return port is not None and (server.is_gateway or has_peer)


NEAR_CASES = [
    Case("get", False), Case("pipeline", False, depth=BATCH_SIZE), Case("mget", False, BATCH_SIZE),
    Case("http_get", True), Case("batch_get", True, BATCH_SIZE)]
CASES = NEAR_CASES + [replace(case, keys="remote") for case in NEAR_CASES]


def pin_command(cpus: list[int], *command: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cpus)), *map(str, command)]


def load_rows(server: Server, key_count: int, tls: bool) -> None:
    assert server.resp_port is not None
    with redis.Redis("127.0.0.1", server.resp_port, password=server.credential, ssl=tls, ssl_cert_reqs="none") as store:
        for start in range(0, key_count, 1000):
            store.mset({f"key:{index:012}": os.urandom(VALUE_BYTES) for index in range(start, start + 1000)})


@contextmanager
def start_process(*command: object) -> Iterator[int]:
    with subprocess.Popen(pin_command(SERVER_CPUS, *command), stdout=subprocess.DEVNULL) as process:
        try:
            yield process.pid
        finally:
            process.terminate()


@contextmanager
def start_gateway(name: str, cluster: Cluster, tls: bool, key_count: int) -> Iterator[Server]:
    settings = {
        "authentication": True, "tls": tls, "copy_count": 1, "cache_threads": 2, "cache_memory": "512MiB",
        "gateway": {"near_cache_memory": "16MiB", "redis_write_modes": {"gateway-1": "commit"}}}
    try:
        cluster.start_with_settings(settings, "--caches=1", "--relays=1", "--replicas=0", "--gateways=1")
        cluster.run_command("stop", "gateway-1")
        subprocess.run(
            pin_command(SERVER_CPUS, cluster.program, "start", "gateway-1", "--data-dir", cluster.directory),
            check=True, capture_output=True)
        node = cluster.list_nodes("gateway")[0]
        pids = [node["pid"], cluster.list_nodes("cache")[0]["pid"]]
        server = Server(name, pids, cluster.read_credential("commit"), node["resp_port"], node["http_port"], True)
        load_rows(server, key_count, tls)
        yield server
    finally:
        cluster.stop_nodes()


@contextmanager
def start_valkey(thread_count: int, secrets: Path, tls: bool) -> Iterator[Server]:
    port, password = find_free_port(), os.urandom(16).hex()
    port_options = [
        "--port", 0, "--tls-port", port, "--tls-auth-clients", "no", "--tls-cert-file", secrets / "gateway-1.tls.pem",
        "--tls-key-file", secrets / "gateway-1.tls.key"] if tls else ["--port", port]
    with start_process(
        "valkey-server", "--bind", "127.0.0.1", *port_options, "--save", "", "--requirepass", password,
        "--io-threads", thread_count,
    ) as pid:
        wait_until(lambda: is_listening(port), f"Valkey listens on port={port}")
        server = Server(f"valkey_{thread_count}_threads", [pid], password, resp_port=port)
        load_rows(server, KEY_COUNTS["near"], tls)
        yield server


@contextmanager
def start_constant_server(directory: Path) -> Iterator[Server]:
    program, port = directory / "constant_server", find_free_port()
    subprocess.run(["gcc", "-O2", "-pthread", "-o", program, Path(__file__).with_name("constant_server.c")], check=True)
    with start_process(program, port, len(SERVER_CPUS)) as pid:
        wait_until(lambda: is_listening(port), f"the constant server listens on port={port}")
        yield Server("floor", [pid], "", resp_port=port)


@contextmanager
def start_nginx(upstream: Server, directory: Path, secrets: Path, tls: bool) -> Iterator[Server]:
    port = find_free_port()
    certificate = f"ssl_certificate {secrets}/gateway-1.tls.pem; ssl_certificate_key {secrets}/gateway-1.tls.key;"
    temporary_paths = " ".join(
        f"{name}_temp_path {directory}/{name};" for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (directory / "nginx.conf").write_text(f"""
        daemon off; pid {directory}/nginx.pid; worker_processes {len(SERVER_CPUS)}; worker_rlimit_nofile 16384;
        events {{}}
        http {{
          access_log off; keepalive_requests 100000000; open_file_cache max=10000 inactive=1h; {temporary_paths}
          open_file_cache_valid 1h; proxy_cache_path {directory}/cache keys_zone=rows:16m inactive=1h;
          server {{
            listen 127.0.0.1:{port} reuseport {"ssl" * tls}; {certificate * tls} ssl_protocols TLSv1.3;
            location / {{
              proxy_pass http{"s" * tls}://127.0.0.1:{upstream.http_port}; proxy_ssl_protocols TLSv1.3;
              proxy_cache rows; proxy_cache_valid 1h; proxy_ignore_headers Cache-Control;
            }}
          }}
        }}""")
    with start_process("nginx", "-e", "stderr", "-c", directory / "nginx.conf") as pid:
        children = Path(f"/proc/{pid}/task/{pid}/children")
        wait_until(lambda: len(children.read_text().split()) >= len(SERVER_CPUS), "nginx has its workers")
        yield Server("nginx", list(map(int, children.read_text().split()))[:3], upstream.credential, http_port=port)


def is_listening(port: int) -> bool:
    return f":{port:04X} " in Path("/proc/net/tcp").read_text()


def read_cpu_seconds(pids: list[int]) -> float:
    rows = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in pids]
    return sum(int(row[11]) + int(row[12]) for row in rows) / os.sysconf("SC_CLK_TCK")


def pin_busiest_threads(pids: list[int], cpus: list[int]) -> None:
    """Gives each of the threads that have used the most CPU time one of `cpus`, apart from compilers."""
    threads = [
        task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir()
        if "Compiler" not in (task / "comm").read_text()]
    threads.sort(key=lambda task: -int((task / "schedstat").read_text().split()[0]))
    for task, cpu in zip(threads, cpus):
        os.sched_setaffinity(int(task.name), [cpu])


def run_load(server: Server, case: Case, seconds: int, tls: bool, pin_threads: bool) -> float:
    """Returns the keys per second. Any error reply fails the run."""
    key_count = KEY_COUNTS[case.keys]
    command: list[object]
    if case.is_http:
        command = [
            "wrk", f"-t{len(LOAD_CPUS)}", "-c64", f"-d{seconds}s", "-s", Path(__file__).with_name("gateway_keys.lua"),
            "-H", f"Authorization: Bearer {server.credential}", f"http{'s' * tls}://127.0.0.1:{server.http_port}",
            "--", key_count, case.batch_size]
    else:
        command = [
            "valkey-benchmark", "--csv", "--threads", len(LOAD_CPUS), "-c", 64, "--duration", seconds,
            "-p", server.resp_port, "-r", key_count, "-P", case.depth,
            *["-a", server.credential] * bool(server.credential),
            *["--tls", "--insecure"] * tls, "GET" if case.batch_size == 1 else "MGET",
            *["key:__rand_int__"] * case.batch_size]
    with subprocess.Popen(
        pin_command(LOAD_CPUS, "timeout", "--foreground", seconds + 60, *command), stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT, text=True,
    ) as process:
        if pin_threads:
            children = Path(f"/proc/{process.pid}/task/{process.pid}/children")
            wait_until(lambda: bool(children.read_text()), "the load generator has started")
            tasks = Path(f"/proc/{children.read_text().strip()}/task")
            wait_until(lambda: len(os.listdir(tasks)) > len(LOAD_CPUS), "the load generator has its threads")
            for thread_id, cpu in zip(sorted(map(int, os.listdir(tasks)), reverse=True), LOAD_CPUS):
                os.sched_setaffinity(thread_id, [cpu])
        output = process.communicate()[0]
    rate = re.search(r'Requests/sec:\s+([\d.]+)|__","([\d.]+)"', output)
    if process.returncode != 0 or rate is None or re.search("Non-2xx|Socket errors", output):
        raise RuntimeError(f"case={case} failed on server={server.name}: {output}")
    return float(rate[1] or rate[2]) * case.batch_size


def measure_case(servers: list[Server], case: Case, arguments: argparse.Namespace) -> None:
    samples: dict[str, list[tuple[float, float]]] = {server.name: [] for server in servers}
    for round_index in range(arguments.rounds + 1):
        for server in servers:
            seconds = arguments.warm_up_seconds if round_index == 0 and server.is_gateway else arguments.seconds
            cpu_seconds = read_cpu_seconds(server.pids)
            rate = run_load(server, case, seconds, arguments.tls, arguments.pin_threads)
            samples[server.name].append((rate, (read_cpu_seconds(server.pids) - cpu_seconds) / rate / seconds))
            if arguments.pin_threads and round_index == 0:
                pin_busiest_threads(server.pids[:1] if server.is_gateway else server.pids, SERVER_CPUS)
    for name, rows in samples.items():
        rates, costs = zip(*rows[1:])
        print(
            f"{case.name}_{case.keys} {name} {statistics.median(rates) / 1e3:.0f}k"
            f" ({min(rates) / 1e3:.0f}-{max(rates) / 1e3:.0f}) {statistics.median(costs) * 1e6:.2f}us", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/bench-gateways", description=__doc__)
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--cases", default="", help="a regular expression for names such as mget_near")
    parser.add_argument("--baseline", type=Path, help="the start script of another build, to measure beside this one")
    parser.add_argument(
        "--pin-threads", action="store_true",
        help="give each busy thread of every server and of the load its own CPU, on a kernel that leaves CPUs idle")
    parser.add_argument("--no-peers", action="store_true")
    parser.add_argument("--valkey-threads", type=int, nargs="+", default=[1, 3])
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=2)
    parser.add_argument("--warm-up-seconds", type=int, default=6)
    arguments = parser.parse_args()
    if len(CPUS) < 6:
        parser.error(f"cpu_count={len(CPUS)} must be at least 6")
    cases = [case for case in CASES if re.search(arguments.cases, f"{case.name}_{case.keys}")]
    key_count = max(KEY_COUNTS[case.keys] for case in cases)
    os.sched_setaffinity(0, CLUSTER_CPUS)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fencecache-")))
        # The workers of nginx run as another user.
        directory.chmod(0o755)
        programs = {"gateway": FENCECACHE, "baseline": arguments.baseline}
        servers = [
            stack.enter_context(start_gateway(name, Cluster(directory / name, program), arguments.tls, key_count))
            for name, program in programs.items() if program]
        if not arguments.no_peers:
            secrets = directory / "gateway/secrets"
            servers += [
                stack.enter_context(start_valkey(count, secrets, arguments.tls)) for count in arguments.valkey_threads]
            if not arguments.tls:
                servers.append(stack.enter_context(start_constant_server(directory)))
            servers.append(stack.enter_context(start_nginx(servers[0], directory, secrets, arguments.tls)))
        print("case server keys_per_s (range) cpu_per_key")
        for case in cases:
            measure_case([server for server in servers if case.is_supported(server)], case, arguments)


if __name__ == "__main__":
    main()
