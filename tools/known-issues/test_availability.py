import json
import os
import shutil
import signal
import socket
import struct
import subprocess
import time

import redis
from deployment import Cluster, expect_failure


@expect_failure("a restarted member votes only after it has heard from both others")
def test_store_commits_after_restart_while_a_member_is_down(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    connection = cluster.connect_gateway()
    connection.execute_command("DB.PUT", "product:1", "Lamp")
    cluster.run_command("stop", "primary-1")
    cluster.run_command("stop", "primary-2")

    cluster.run_command("start", "primary-2", "--timeout=10", check=False)

    try:
        reply = connection.execute_command("DB.PUT", "product:1", "Desk")
    except redis.ResponseError as error:
        reply = error
    assert isinstance(reply, int)


@expect_failure("a starting member copies its open log segment", is_race=True)
def test_store_member_starts_on_nearly_full_disk(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    connection = cluster.connect_gateway()
    for _ in range(6):
        connection.execute_command("DB.PUT", "page:1", bytes(2**20))
    leader_id = json.loads(cluster.run_command("status", "--json").stdout)["primary_id"]
    # Stopping the leader would start a new term, and thus an empty segment.
    member_id = "primary-2" if leader_id == "primary-1" else "primary-1"
    cluster.run_command("stop", member_id)
    mount_point = cluster.directory / "nodes" / member_id
    saved_directory = shutil.copytree(mount_point, cluster.directory / "saved")
    subprocess.run(["mount", "--types=tmpfs", "--options=size=64m", "tmpfs", mount_point], check=True)
    try:
        shutil.copytree(saved_directory, mount_point, dirs_exist_ok=True)
        (mount_point / "padding").write_bytes(bytes(shutil.disk_usage(mount_point).free - 4 * 2**20))

        result = cluster.run_command("start", member_id, check=False)
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)
    assert result.returncode == 0, result.stdout + result.stderr


@expect_failure("followers replace only a leader that is silent or whose disk stalls", is_race=True)
def test_store_replaces_slow_leader(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    leader_pid = find_leader_pid(cluster)

    for _ in range(80):
        os.kill(leader_pid, signal.SIGSTOP)
        time.sleep(0.1)
        os.kill(leader_pid, signal.SIGCONT)
        time.sleep(0.025)

    assert find_leader_pid(cluster) != leader_pid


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


def find_leader_pid(cluster: Cluster) -> int:
    status = json.loads(cluster.run_command("status", "--json").stdout)
    return next(node["pid"] for node in cluster.list_nodes("primary_group") if node["id"] == status["primary_id"])


def encode_frame(type_id: int, body: bytes) -> bytes:
    return struct.pack(">IB", 1 + len(body), type_id) + body
