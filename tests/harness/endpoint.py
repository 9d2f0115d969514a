"""A writer endpoint for PostgreSQL."""

import contextlib
import select
import socket
import socketserver
import threading

from .database import Database


class Endpoint(socketserver.ThreadingTCPServer):
    """Forwards each new connection to target. An open connection stays with its server."""

    daemon_threads = True
    request_queue_size = 128

    def __init__(self, target: Database) -> None:
        super().__init__(("127.0.0.1", 0), ForwardingHandler)
        self.target = target
        self.url = target.url.replace(f":{target.port}/", f":{self.server_address[1]}/")
        threading.Thread(target=self.serve_forever, daemon=True).start()


class ForwardingHandler(socketserver.BaseRequestHandler):
    server: Endpoint

    def handle(self) -> None:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", self.server.target.port)) as upstream:
            peers = {self.request: upstream, upstream: self.request}
            while True:
                for source in select.select(list(peers), [], [])[0]:
                    if not (data := source.recv(65536)):
                        return
                    peers[source].sendall(data)
