import os
import signal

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
