import subprocess

import pytest
import redis
from harness import Cluster
from harness.gateway import draw_permit, put_value


def connect_anonymously(cluster: Cluster) -> redis.Redis:
    return redis.Redis(host="127.0.0.1", port=cluster.list_nodes("gateway")[0]["resp_port"], socket_timeout=60)


def test_loopback_store_refuses_commit_without_credential(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    permit = draw_permit(cluster.connect_gateway())

    with pytest.raises(redis.AuthenticationError):
        put_value(connect_anonymously(cluster), "product:1", "Lamp", permit)

    assert cluster.connect_gateway().get("product:1") is None


def test_cluster_without_authentication_keeps_the_setting(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0", "--no-authentication")
    cluster.run_command("up")

    put_value(connect_anonymously(cluster), "product:1", "Lamp")

    assert cluster.connect_gateway().get("product:1") == b"Lamp"


@pytest.mark.parametrize("options", [[], ["--tls"]], ids=["plaintext", "tls"])
def test_commands_that_up_prints_read_a_row(cluster: Cluster, options: list[str]) -> None:
    cluster.directory = cluster.directory.with_name("a seller's $HOME")
    output = cluster.run_command("up", "--replicas=0", "--relays=1", "--caches=1", "--gateways=1", *options).stdout
    commands = dict(line.split(maxsplit=1) for line in output.splitlines())
    # The gateway has not read the key, so it has no earlier answer to reuse.
    cluster.run_command("put", "product:42", "Lamp")

    for client in ["redis-cli", "curl"]:
        assert subprocess.check_output(["sh", "-c", commands[client]], text=True).strip() == "Lamp"
    assert cluster.read_credential("commit") not in output
