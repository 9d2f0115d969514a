import json
import os
import signal
import subprocess
import time

import redis
from harness import Cluster, expect_failure
from harness.gateway import put_value


@expect_failure("a member that has crashed votes only after it has heard from both others")
def test_store_commits_after_crash_while_a_member_is_down(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    connection = cluster.connect_gateway()
    put_value(connection, "product:1", "Lamp")
    cluster.run_command("stop", "primary-1")
    os.kill(cluster.read_nodes()["primary-2"]["pid"], signal.SIGKILL)
    cluster.run_command("stop", "primary-2")

    cluster.run_command("start", "primary-2", "--timeout=10", check=False)

    try:
        reply = put_value(connection, "product:1", "Desk")
    except redis.ResponseError as error:
        reply = error
    assert isinstance(reply, int)


@expect_failure("a member whose log is stalled still wins elections", is_race=True)
def test_store_commits_soon_after_election_of_stalled_member(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    connection = cluster.connect_gateway()
    put_value(connection, "product:1", "Lamp")
    nodes = cluster.list_nodes("primary_group")
    leader_id = json.loads(cluster.run_command("status", "--json").stdout)["primary_id"]
    leader_pid = next(node["pid"] for node in nodes if node["id"] == leader_id)
    stalled_pid, other_pid = (node["pid"] for node in nodes if node["id"] != leader_id)

    for pid in (stalled_pid, other_pid, leader_pid):
        os.kill(pid, signal.SIGSTOP)
    tracer = subprocess.Popen(
        ["strace", "--follow-forks", "--output=/dev/null", "--trace=fdatasync", "--inject=fdatasync:delay_enter=60s",
         f"--attach={stalled_pid}"])
    try:
        # This order makes the stalled member the first candidate.
        for pid in (stalled_pid, other_pid, leader_pid):
            time.sleep(1)
            os.kill(pid, signal.SIGCONT)
        time.sleep(2)
        try:
            reply = put_value(connection, "product:1", "Desk")
        except redis.ResponseError as error:
            reply = error
    finally:
        tracer.kill()
        tracer.wait()

    assert isinstance(reply, int)
