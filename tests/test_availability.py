import json
import os
import signal
import subprocess
import time

import redis
from harness import Cluster, expect_failure, wait_until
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


def test_store_commits_after_at_most_one_term_of_stalled_member(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    connection = cluster.connect_gateway()
    put_value(connection, "product:1", "Lamp")
    nodes = cluster.list_nodes("primary_group")
    leader_id = json.loads(cluster.run_command("status", "--json").stdout)["primary_id"]
    leader_pid = next(node["pid"] for node in nodes if node["id"] == leader_id)
    stalled, other = (node for node in nodes if node["id"] != leader_id)
    stalled_pid, other_pid = stalled["pid"], other["pid"]

    for pid in (stalled_pid, other_pid, leader_pid):
        os.kill(pid, signal.SIGSTOP)
    tracer = subprocess.Popen(
        ["strace", "--follow-forks", "--output=/dev/null", "--trace=fdatasync", "--inject=fdatasync:delay_enter=600s",
         f"--attach={stalled_pid}"])
    try:
        # This order makes the stalled member the first candidate.
        for pid in (stalled_pid, other_pid, leader_pid):
            time.sleep(1)
            os.kill(pid, signal.SIGCONT)
        # One term of the stalled member takes about 3 s. The rest is a margin for a busy machine.
        wait_until(lambda: try_put(connection), "a commit", timeout_s=20)
        log = read_log(cluster, stalled["id"])
    finally:
        tracer.kill()
        tracer.wait()

    assert log.count("the log is stalled") <= 1


def try_put(connection: redis.Redis) -> bool:
    try:
        put_value(connection, "product:1", "Desk")
    except redis.ResponseError:
        return False
    return True


def read_log(cluster: Cluster, node_id: str) -> str:
    return (cluster.directory / "logs" / f"{node_id}.log").read_text()
