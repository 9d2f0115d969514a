"""Tries the size, connection and buffer limits on a local cluster whose JVMs have capped memory.

Each scenario runs misbehaving peers against one port for a few seconds, while a well-behaved
connection uses the same node. It passes if that connection is served throughout, with a median
latency of at most 500 ms on a native port, every node stays alive, and no node logs an error.

Usage: scripts/check-limits [SCENARIO...]
"""

import json
import multiprocessing
import random
import re
import resource
import socket
import struct
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from typing import Any

from harness import Cluster, open_temporary_cluster

HOST = "127.0.0.1"
DURATION_S = 6
MAX_MEDIAN_LATENCY_MS = 500
PROTOCOL_VERSION = 5
MIB = 1 << 20
MEMORY_CAP = ["-Xmx256m", "-XX:MaxDirectMemorySize=256m"]
SETTINGS = {
    "authentication": False,
    "cache_threads": 4,
    "gateway": {"buffer_memory": "64MiB", "near_cache_memory": "4MiB"},
    "jvm_options": {role: MEMORY_CAP for role in ("gateway", "cache", "relay", "replica")},
}

Node = dict[str, Any]


@dataclass(frozen=True)
class Scenario:
    """Each peer sends `prefix`, then `repeated` without end, and reads nothing."""

    name: str
    node_id: str
    port_name: str
    peer_count: int
    prefix: bytes
    repeated: bytes = b""


def encode_resp(*arguments: bytes) -> bytes:
    return b"*%d\r\n" % len(arguments) + b"".join(b"$%d\r\n%s\r\n" % (len(a), a) for a in arguments)


def encode_frame(type_id: int, body: bytes) -> bytes:
    return struct.pack(">IB", 1 + len(body), type_id) + body


def encode_key(key: bytes) -> bytes:
    return struct.pack(">H", len(key)) + key


CAPABILITIES = encode_frame(0, struct.pack(">I", 32) + b"\xff" * 32)
HELLO = encode_frame(1, struct.pack(">II4sI", PROTOCOL_VERSION, 4, b"peer", 0)) + CAPABILITIES
PING = encode_frame(4, struct.pack(">q", 1))
PROBE = encode_frame(6, struct.pack(">qqq", 1, 0, 0))
PROBE_REPLY_TYPE_ID = 7


def receive_frame(connection: socket.socket) -> bytes:
    (length,) = struct.unpack(">I", connection.recv(4, socket.MSG_WAITALL))
    return connection.recv(length, socket.MSG_WAITALL)


def open_native_connection(port: int) -> socket.socket:
    connection = socket.create_connection((HOST, port), timeout=10)
    connection.sendall(HELLO)
    receive_frame(connection)
    receive_frame(connection)
    return connection


def list_scenarios(history_id: int) -> list[Scenario]:
    def encode_get(key: bytes) -> bytes:
        options = struct.pack(">qqI??", history_id, 0, MIB, False, False)
        return encode_frame(96, struct.pack(">q", 1) + encode_key(key) + options)

    def encode_read(key: bytes, key_count: int, floor: int) -> bytes:
        options = struct.pack(">qqBI?", history_id, floor, 1, 1000, False)
        return encode_frame(32, struct.pack(">qI", 1, key_count) + encode_key(key) * key_count + options)

    noise = random.Random(1).randbytes(65_536)
    value = b"v" * MIB
    http = b" HTTP/1.1\r\nHost: localhost\r\n"
    batch = json.dumps({"keys": ["large"] * 8}).encode()
    resp = [
        ("noise", 500, b"", noise),
        ("idle_connections", 10_500, b"", b""),
        ("partial_commands", 200, encode_resp(b"MSET", *[value] * 15)[:-2], b""),
        ("oversized_value", 50, b"*2\r\n$9999999999\r\n", value),
        ("open_multi", 100, b"MULTI\r\n", encode_resp(b"ECHO", value)),
        ("unread_small_replies", 1000, b"", b"GET small\r\n" * 5000),
        ("many_deep_pipelines", 5000, b"", b"GET small\r\n" * 5000),
        ("unread_short_pipelines", 9000, b"GET small\r\n" * 100, b""),
        ("unread_large_replies", 500, b"", b"GET large\r\n" * 5000),
        ("oversized_replies", 50, b"", encode_resp(b"MGET", *[b"large"] * 1000)),
    ]
    web = [
        ("noise", 500, b"", noise),
        ("partial_headers", 10_500, b"GET /" + http + b"A: " + b"a" * 8000, b""),
        ("many_headers", 5000, b"GET /" + http + b"a:\r\n" * 3000, b""),
        ("partial_bodies", 2000, b"PUT /v1/keys/a" + http + b"Content-Length: %d\r\n\r\n" % MIB + value[1:], b""),
        ("unread_replies", 500, b"", (b"GET /v1/keys/large" + http + b"\r\n") * 1000),
        ("unread_batches", 100, b"", b"POST /v1/batch-get" + http + b"Content-Length: %d\r\n\r\n" % len(batch) + batch),
    ]
    native = [
        ("noise", "cache-1", 500, HELLO, noise),
        ("idle_connections", "cache-1", 10_500, HELLO, b""),
        ("partial_frames", "cache-1", 200, HELLO + struct.pack(">I", 24 * MIB) + value * 23, b""),
        ("unread_hits", "cache-1", 500, HELLO, encode_get(b"large") * 1000),
        ("unfilled_leases", "cache-1", 20, HELLO, b"".join(encode_get(b"%01000d" % n) for n in range(20_000))),
        ("probe_flood", "relay-1", 200, HELLO, PROBE * 5000),
        ("unread_rows", "replica-1", 200, HELLO, encode_read(b"large", 16, 0) * 100),
        ("unreachable_floors", "replica-1", 200, HELLO, encode_read(b"k" * 1024, 1000, 1 << 40)),
    ]
    return (
        [Scenario(f"resp_{row[0]}", "gateway-1", "resp_port", *row[1:]) for row in resp]
        + [Scenario(f"http_{row[0]}", "gateway-1", "http_port", *row[1:]) for row in web]
        + [Scenario(f"native_{row[0]}", row[1], "port", *row[2:]) for row in native]
    )


def run_peers(scenario: Scenario, port: int) -> int:
    """Returns the number of bytes that the node's sockets accepted."""
    deadline = time.monotonic() + DURATION_S
    unsent: dict[socket.socket, memoryview] = {}
    for _ in range(scenario.peer_count):
        peer = socket.socket()
        # Small kernel buffers move the backlog into the node, and bound the test's own memory.
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        peer.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 65_536)
        peer.connect((HOST, port))
        peer.setblocking(False)
        unsent[peer] = memoryview(scenario.prefix)
    sent_bytes = 0
    while time.monotonic() < deadline:
        for peer, data in list(unsent.items()):
            data = data or memoryview(scenario.repeated)
            try:
                count = peer.send(data) if data else 0
                unsent[peer] = data[count:]
                sent_bytes += count
            except BlockingIOError:
                pass
            except OSError:
                del unsent[peer]
                peer.close()
        time.sleep(0.001)
    for peer in unsent:
        peer.close()
    return sent_bytes


def run_scenario(scenario: Scenario, node: Node) -> str:
    """Returns a summary, or raises an exception if the well-behaved connection is not served."""
    if scenario.port_name == "port":
        connection = open_native_connection(node["port"])
        # A pong, or a cache node's status, for call 1.
        request, expected_reply = PING, rb".{4}[\x05\x0c]\x00{7}\x01.*"
    else:
        connection = socket.create_connection((HOST, node["resp_port"]), timeout=10)
        request, expected_reply = b"EXISTS small\r\n", b":1\r\n"
    with connection, ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as executor:
        peers = executor.submit(run_peers, scenario, node[scenario.port_name])
        latencies_ms = []
        while not peers.done():
            start = time.monotonic()
            connection.sendall(request)
            reply = connection.recv(4096)
            if not re.fullmatch(expected_reply, reply, re.DOTALL):
                raise ConnectionError(f"reply={reply!r} must match {expected_reply!r}")
            latencies_ms.append((time.monotonic() - start) * 1000)
            time.sleep(0.01)
        median_ms = sorted(latencies_ms)[len(latencies_ms) // 2]
        latencies = f"reply_count={len(latencies_ms)} median_ms={median_ms:.1f} max_ms={max(latencies_ms):.0f}"
        if scenario.port_name == "port" and median_ms > MAX_MEDIAN_LATENCY_MS:
            raise TimeoutError(f"{latencies}; median_ms must be at most {MAX_MEDIAN_LATENCY_MS}")
        return f"sent_mib={peers.result() // MIB} {latencies}"


def check_scenarios(cluster: Cluster, names: list[str]) -> bool:
    nodes = cluster.read_nodes()
    with socket.create_connection((HOST, nodes["gateway-1"]["resp_port"])) as writer:
        for key, size in ((b"small", 1024), (b"large", MIB)):
            writer.sendall(encode_resp(b"DB.PERMIT"))
            permit = writer.recv(4096).split()[1]
            for command in (encode_resp(b"DB.PUT", key, b"v" * size, b"PERMIT", permit), encode_resp(b"EXISTS", key)):
                writer.sendall(command)
                writer.recv(4096)
    with open_native_connection(nodes["relay-1"]["port"]) as prober:
        prober.sendall(PROBE)
        reply = receive_frame(prober)
    if reply[0] != PROBE_REPLY_TYPE_ID:
        raise ConnectionError(f"reply={reply!r} must have type_id={PROBE_REPLY_TYPE_ID}; update PROBE")
    (history_id,) = struct.unpack_from(">q", reply, 9)
    scenarios = {scenario.name: scenario for scenario in list_scenarios(history_id)}
    if not set(names) <= scenarios.keys():
        sys.exit(f"each scenario must be one of: {' '.join(scenarios)}")
    passed = True
    for name in names or scenarios:
        try:
            print(f"passed {name:30} {run_scenario(scenarios[name], nodes[scenarios[name].node_id])}", flush=True)
        except OSError as error:
            print(f"FAILED {name:30} {error!r}", flush=True)
            passed = False
        time.sleep(1)
    for log in cluster.directory.rglob("*.log"):
        if match := re.search(r"( ERROR |OutOfMemoryError).{,4000}", log.read_text(errors="replace"), re.DOTALL):
            print(f"FAILED the first error in {log.name} is:\n{match[0]}")
            passed = False
    return passed and cluster.run_command("status", check=False).returncode == 0


def main() -> int:
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))
    with open_temporary_cluster() as cluster:
        cluster.start_with_settings(SETTINGS, "--caches=1", "--replicas=1", "--gateways=1")
        return 0 if check_scenarios(cluster, sys.argv[1:]) else 1


if __name__ == "__main__":
    sys.exit(main())
