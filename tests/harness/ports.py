"""Ports for the servers that a test starts itself."""

import contextlib
import random
import socket

HOST = "127.0.0.1"
# Above the ports that `fencecache up` reserves, and below the ephemeral ones, which an outgoing
# connection could take while the server is down. No port is handed out twice.
unused_ports = random.SystemRandom().sample(range(16_384, 32_768), 16_384)


def find_free_port() -> int:
    while True:
        port = unused_ports.pop()
        with contextlib.suppress(OSError), socket.create_server((HOST, port)):
            return port
