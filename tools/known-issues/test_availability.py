import os
import signal
import socket
import struct
import subprocess
import time

import redis
from deployment import Cluster, expect_failure


@expect_failure("a member that has crashed votes only after it has heard from both others")
def test_store_commits_after_crash_while_a_member_is_down(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    connection = cluster.connect_gateway()
    connection.execute_command("DB.PUT", "product:1", "Lamp")
    cluster.run_command("stop", "primary-1")
    os.kill(next(node["pid"] for node in cluster.list_nodes("primary_group") if node["id"] == "primary-2"), signal.SIGKILL)
    cluster.run_command("stop", "primary-2")

    cluster.run_command("start", "primary-2", "--timeout=10", check=False)

    try:
        reply = connection.execute_command("DB.PUT", "product:1", "Desk")
    except redis.ResponseError as error:
        reply = error
    assert isinstance(reply, int)


@expect_failure("TCP_USER_TIMEOUT ends the connection at the first unanswered probe")
def test_idle_connection_survives_one_lost_keepalive_probe(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    credential = cluster.read_credential("read").encode()
    hello = encode_frame(1, struct.pack(">II4sI", 4, 4, b"peer", len(credential)) + credential)
    capabilities = encode_frame(0, struct.pack(">I", 32) + b"\xff" * 32)
    with socket.create_connection(("127.0.0.1", cluster.list_nodes("cache")[0]["port"]), timeout=10) as connection:
        connection.sendall(hello + capabilities)
        for _ in range(2):
            connection.recv(struct.unpack(">I", connection.recv(4))[0])
        time.sleep(2)
        subprocess.run(["nft", "-f", "-"], text=True, check=True, input=f"""table inet keepalive {{
            set probed {{ type inet_service; flags dynamic; }}
            chain input {{
                type filter hook input priority 0;
                tcp dport {connection.getsockname()[1]} tcp dport != @probed add @probed {{ tcp dport }} drop
            }}
        }}""")

        time.sleep(75)

        try:
            connection.sendall(encode_frame(4, struct.pack(">q", 1)))
            is_open = connection.recv(1) != b""
        except ConnectionError:
            is_open = False
    assert is_open


def encode_frame(type_id: int, body: bytes) -> bytes:
    return struct.pack(">IB", 1 + len(body), type_id) + body
