from pathlib import Path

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


@expect_failure("a node checks credentials against their values, not against hashes")
def test_hosts_lack_admin_credential(directory: Path, cluster: Cluster) -> None:
    cluster.run_command("init", "--hosts=192.0.2.1,192.0.2.2,192.0.2.3", "--output", directory / "output")

    assert not list(directory.glob("output/hosts/*/secrets/admin.credential"))
