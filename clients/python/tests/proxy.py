"""A proxy in front of the test's gateway that loses replies."""

import os
import socket
import socketserver
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from urllib.parse import urlparse


@contextmanager
def run_proxy(should_cut: Callable[[bytes], bool]) -> Iterator[str]:
    """Yields a URL. If `should_cut(request)`, the proxy closes the connection instead of returning the reply."""
    gateway = urlparse(os.environ["GATEWAY_URL"])

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            is_cut = threading.Event()
            with socket.create_connection((gateway.hostname, gateway.port or 0)) as upstream, suppress(OSError):
                threading.Thread(target=self.copy_replies, args=(upstream, is_cut), daemon=True).start()
                while request := self.request.recv(65536):
                    if should_cut(request):
                        is_cut.set()
                    upstream.sendall(request)

        def copy_replies(self, upstream: socket.socket, is_cut: threading.Event) -> None:
            with suppress(OSError):
                while (reply := upstream.recv(65536)) and not is_cut.is_set():
                    self.request.sendall(reply)
                self.request.shutdown(socket.SHUT_RDWR)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"redis://127.0.0.1:{server.server_address[1]}"
        server.shutdown()


@contextmanager
def reserve_closed_port() -> Iterator[str]:
    """Yields a URL at which connections are refused."""
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        yield f"redis://127.0.0.1:{reservation.getsockname()[1]}"
