"""Lettuce resends a command after a cut, and keeps the elements that it has already received."""

import contextlib
import select
import socket
import socketserver
import subprocess
import threading
from collections.abc import Iterator

import pytest
from harness import FENCECACHE, Cluster, expect_failure
from resends.clients import JAVA_SCRIPT, PROGRAM_DIRECTORY
from resends.proxy import HOST
from test_gateway_writes import create_put, resolve_command

ROWS = ["a=value-a", "b=value-b", "c=value-c"]
LAST_FORWARDED_BYTES = b"value-a\r\n"


class CuttingProxy(socketserver.ThreadingTCPServer):
    """Ends one connection, after the first element of an array reply."""

    daemon_threads = True

    def __init__(self, gateway_port: int, credential: str) -> None:
        super().__init__((HOST, 0), ConnectionHandler)
        self.gateway_port = gateway_port
        self.credential = credential
        self.has_cut = False


class ConnectionHandler(socketserver.BaseRequestHandler):
    server: CuttingProxy

    def handle(self) -> None:
        with contextlib.suppress(OSError), socket.create_connection((HOST, self.server.gateway_port)) as gateway:
            while data := (source := select.select([self.request, gateway], [], [])[0][0]).recv(65536):
                prefix, separator, _ = data.partition(LAST_FORWARDED_BYTES)
                if separator and not self.server.has_cut:
                    self.server.has_cut = True
                    self.request.sendall(prefix + separator)
                    return
                (self.request if source is gateway else gateway).sendall(data)


@pytest.fixture(name="proxy")
def start_proxy(cluster: Cluster) -> Iterator[CuttingProxy]:
    cluster.start_nodes("--replicas=0")
    connection = cluster.connect_gateway()
    for row in ROWS:
        resolve_command(connection, *create_put(connection, *row.split("=")))
    credential = (cluster.directory / "secrets/read.credential").read_text().strip()
    with CuttingProxy(cluster.list_nodes("gateway")[0]["resp_port"], credential) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        yield proxy
        proxy.shutdown()


def read_rows(proxy: CuttingProxy, kind: str) -> list[str]:
    proxy.has_cut = False
    program = PROGRAM_DIRECTORY / "LettuceReads.java"
    output = subprocess.run(
        ["bash", "-c", JAVA_SCRIPT, "java", program, kind, str(proxy.server_address[1])], cwd=FENCECACHE.parent,
        input=proxy.credential + "\n", stdout=subprocess.PIPE, text=True, timeout=300, check=True).stdout
    if not proxy.has_cut:
        raise RuntimeError(f"the proxy did not cut the reply of kind={kind}, whose output is {output!r}")
    return output.split()


def test_complete_mget_fails_or_returns_own_rows(proxy: CuttingProxy) -> None:
    for kind in "sync", "collected":
        assert read_rows(proxy, kind) in (["error"], ROWS)


@expect_failure("Lettuce appends the second reply to the first one's elements")
def test_reactive_mget_emits_only_own_rows(proxy: CuttingProxy) -> None:
    assert set(read_rows(proxy, "streamed")) <= {"error", *ROWS}


@expect_failure("Lettuce resends only EXEC, and completes the block with the elements that it has")
def test_block_of_reads_fails_or_returns_all_rows(proxy: CuttingProxy) -> None:
    assert read_rows(proxy, "block") in (["error"], ROWS)
