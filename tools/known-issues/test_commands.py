import redis
from deployment import Cluster, expect_failure


@expect_failure("authentication is off by default for the built-in store on loopback")
def test_loopback_store_refuses_commit_without_credential(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")

    try:
        version = cluster.connect_gateway(is_authenticated=False).execute_command("DB.PUT", "product:1", "Lamp")
    except redis.AuthenticationError:
        version = None

    assert version is None
