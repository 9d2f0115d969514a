"""A mock gateway presents a trusted certificate for the host `localhost`."""

import socket
import ssl
import subprocess
import threading
from collections.abc import Iterator
from contextlib import closing, suppress
from pathlib import Path
from typing import Any

import pytest

from fencecache import Client, UnavailableError


@pytest.fixture(name="port")
def start_mock_gateway(tmp_path: Path) -> Iterator[int]:
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost", "-keyout", "tls.key",
         "-addext", "subjectAltName=DNS:localhost", "-out", "tls.pem"], cwd=tmp_path, check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "tls.pem", tmp_path / "tls.key")

    def serve_connections() -> None:
        while listener.fileno() >= 0:
            with suppress(OSError), context.wrap_socket(listener.accept()[0], server_side=True) as connection:
                while request := connection.recv(65536):
                    connection.sendall(b"*1\r\n$1\r\nx\r\n" if b"MGET" in request else b"+OK\r\n" * request.count(b"*"))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=serve_connections, daemon=True).start()
        yield listener.getsockname()[1]


def read_value(url: str, **options: Any) -> bytes | None:
    with closing(Client.from_url(url, **options)) as client:
        return client.get("note:1")


def test_accepts_certificate_only_for_its_host(port: int, tmp_path: Path) -> None:
    ca_file = str(tmp_path / "tls.pem")
    assert read_value(f"rediss://localhost:{port}", ssl_ca_certs=ca_file) == b"x"
    with pytest.raises(UnavailableError, match="mismatch"):
        read_value(f"rediss://127.0.0.1:{port}", ssl_ca_certs=ca_file)


def test_accepts_any_certificate_if_verification_is_disabled(port: int) -> None:
    assert read_value(f"rediss://127.0.0.1:{port}?ssl_cert_reqs=none") == b"x"
    assert read_value(f"rediss://127.0.0.1:{port}", ssl_cert_reqs=None) == b"x"
