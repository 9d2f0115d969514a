import contextlib

import redis
from harness import Cluster, expect_failure


@expect_failure("authentication is off by default for the built-in store on loopback")
def test_loopback_store_refuses_commit_without_credential(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    anonymous = redis.Redis(host="127.0.0.1", port=cluster.list_nodes("gateway")[0]["resp_port"], socket_timeout=60)

    with contextlib.suppress(redis.AuthenticationError):
        anonymous.execute_command("DB.PUT", "product:1", "Lamp")

    assert cluster.connect_gateway().get("product:1") is None
