"""A load balancer that cuts, delays and duplicates requests, whatever their protocol."""

import contextlib
import random
import select
import socket
import socketserver
import struct
import threading
import time
from collections import Counter

HOST = "127.0.0.1"
FAULT_WEIGHTS = {"none": 91, "delay": 3, "cut_request": 3, "cut_reply": 3}
MAX_DELAY_S = 0.2
MAX_REPLAY_DELAY_S = 2.0
SOCKET_TIMEOUT_S = 60


class FaultyProxy(socketserver.ThreadingTCPServer):
    """Sends each connection to any of ports. After it has ended, replays all its input to any of them.

    The replay includes the input that a cut withheld, so it is both a duplicate and a delayed first copy.
    """

    request_queue_size = 128

    def __init__(self, ports: list[int]) -> None:
        super().__init__((HOST, 0), ConnectionHandler)
        self.ports = ports
        self.injects_faults = False
        self.port: int = self.server_address[1]
        self.fault_counts: Counter[str] = Counter()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def connect_gateway(self) -> socket.socket:
        """Returns a connection to a gateway that is listening."""
        for port in random.sample(self.ports, len(self.ports)):
            with contextlib.suppress(ConnectionRefusedError):
                gateway = socket.create_connection((HOST, port), SOCKET_TIMEOUT_S)
                gateway.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                return gateway
        raise ConnectionRefusedError(f"none of ports={self.ports} is open")

    def server_close(self) -> None:
        """Waits for the remaining replays. The clients must have closed their connections."""
        self.shutdown()
        super().server_close()


class ConnectionHandler(socketserver.BaseRequestHandler):
    server: FaultyProxy

    def handle(self) -> None:
        requests = bytearray()
        self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError), self.request, self.server.connect_gateway() as gateway:
            self.forward_until_cut(gateway, requests)
            if random.random() < 0.5:
                self.request.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        time.sleep(random.uniform(0, MAX_REPLAY_DELAY_S))
        with contextlib.suppress(OSError), self.server.connect_gateway() as gateway:
            gateway.sendall(requests)
            gateway.shutdown(socket.SHUT_WR)
            while gateway.recv(65536):
                pass
            self.server.fault_counts["replay"] += 1

    def forward_until_cut(self, gateway: socket.socket, requests: bytearray) -> None:
        while True:
            source = select.select([self.request, gateway], [], [])[0][0]
            if not (data := source.recv(65536)):
                return
            if source is gateway:
                self.request.sendall(data)
                continue
            requests += data
            (fault,) = random.choices(list(FAULT_WEIGHTS), list(FAULT_WEIGHTS.values()))
            fault = fault if self.server.injects_faults else "none"
            self.server.fault_counts[fault] += 1
            if fault == "delay":
                time.sleep(random.uniform(0, MAX_DELAY_S))
            gateway.sendall(data[:random.randrange(len(data))] if fault == "cut_request" else data)
            if fault.startswith("cut"):
                return
