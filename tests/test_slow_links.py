"""The built-in store on a slow network."""

import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import redis
from harness import Cluster, expect_failure
from harness.gateway import draw_permit
from harness.hosts import enter_private_network
from test_promotion import retry_command
from test_slow_members import find_follower_id, find_leader_id

VALUE_BYTES = 1_000_000
ROW_COUNT = 16
OBSERVATION_S = 15


def limit_bandwidth(port: int) -> None:
    """Limits the packets to a loopback port of the current network namespace."""
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "16000"], check=True)
    subprocess.run(["tc", "-batch", "-"], text=True, check=True, input="\n".join([
        "qdisc add dev lo root handle 1: htb",
        "class add dev lo parent 1: classid 1:1 htb rate 20mbit burst 64k cburst 64k quantum 16000",
        "qdisc add dev lo parent 1:1 bfifo limit 256k\n"]))
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input="\n".join([
        "table ip links {", "chain output {", "type filter hook output priority 0;",
        f"tcp dport {port} meta priority set 1:1", "}", "}\n"]))


@pytest.mark.slow
@expect_failure("heartbeats and probes follow the large commit to the only follower", is_race=True)
def test_reads_succeed_during_large_commit_over_slow_link_while_member_is_down(cluster: Cluster) -> None:
    with enter_private_network(), contextlib.ExitStack() as cleanup:
        cleanup.callback(cluster.stop_nodes)
        cluster.run_command("up", "--relays=1", "--caches=1", "--gateways=1", "--replicas=0")
        stopped_id = find_follower_id(cluster)
        cluster.run_command("stop", stopped_id)
        excluded_ids = (stopped_id, find_leader_id(cluster))
        (follower,) = (node for node in cluster.list_nodes("primary_group") if node["id"] not in excluded_ids)
        limit_bandwidth(follower["port"])
        retry_command(cluster, "GET", "product:1")
        writer = cluster.connect_gateway()
        writes = [word for index in range(ROW_COUNT) for word in ("PUT", f"document:{index}", "x" * VALUE_BYTES)]

        with ThreadPoolExecutor() as executor:
            commit = executor.submit(writer.execute_command, "DB.COMMIT", draw_permit(writer), *writes)
            errors = []
            deadline = time.monotonic() + OBSERVATION_S
            while time.monotonic() < deadline:
                try:
                    cluster.connect_gateway().get("product:1")
                except redis.ResponseError as error:
                    errors.append(error)
                time.sleep(0.1)

    if (failure := commit.exception()) and not str(failure).startswith("INDETERMINATE"):
        raise failure
    assert not errors
