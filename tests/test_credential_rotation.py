import hashlib
import shutil
from pathlib import Path

import pytest
import redis
from harness import Cluster, Database


def read_item(cluster: Cluster, credential: str) -> bytes | None:
    port = cluster.list_nodes("gateway")[0]["resp_port"]
    with redis.Redis(host="127.0.0.1", port=port, password=credential, socket_timeout=60) as connection:
        return connection.get("item:1")


def test_each_step_keeps_holders_and_nodes_connected(cluster: Cluster, database: Database) -> None:
    database.run_sql("CREATE TABLE item (id int PRIMARY KEY); INSERT INTO item VALUES (1)")
    database.serve_table("item", cluster)
    names = ["read", "node", "monitoring"]
    old_credential = cluster.read_credential("read")

    for name in names:
        cluster.run_command("credential", "add", name)
    assert "refuse the next value" in cluster.run_command("credential", "switch", "read", check=False).stderr
    cluster.run_command("restart")
    for name in names:
        cluster.run_command("credential", "switch", name)
    new_credential = cluster.read_credential("read")

    assert new_credential != old_credential
    assert read_item(cluster, old_credential) == read_item(cluster, new_credential) == b'{"id":1}'
    assert "still present the previous" in cluster.run_command("credential", "revoke", "node", check=False).stderr

    # Each restarted node presents the new node credential to nodes that still present the previous one.
    cluster.run_command("restart")
    for name in names:
        cluster.run_command("credential", "revoke", name)
    cluster.run_command("restart")

    assert read_item(cluster, new_credential) == b'{"id":1}'
    with pytest.raises(redis.ResponseError, match="WRONGPASS"):
        read_item(cluster, old_credential)


def test_status_fails_while_a_node_accepts_a_revoked_value(cluster: Cluster, database: Database) -> None:
    database.run_sql("CREATE TABLE item (id int PRIMARY KEY)")
    database.serve_table("item", cluster)
    cluster.run_command("credential", "add", "commit")
    cluster.run_command("restart")
    cluster.run_command("credential", "switch", "commit")
    assert "accept a value" not in cluster.run_command("status").stdout

    assert "distribute hosts/" in cluster.run_command("credential", "revoke", "commit").stdout

    status = cluster.run_command("status", "--check", check=False)
    assert status.returncode == 1
    assert "accept a value of credential=commit" in status.stdout
    cluster.run_command("restart")
    assert "accept a value" not in cluster.run_command("status").stdout


def test_hosts_get_only_digests_of_the_admin_credential(cluster: Cluster, tmp_path: Path) -> None:
    cluster.run_command("init", "--hosts=a.invalid,b.invalid,c.invalid", f"--output={tmp_path / 'cluster'}")
    config = f"--config={tmp_path / 'cluster/fencecache.json'}"
    secrets, host = tmp_path / "cluster/secrets", tmp_path / "cluster/hosts/a.invalid"

    cluster.run_command("credential", "add", "admin", config)
    next_digest = "sha256:" + hashlib.sha256((secrets / "admin.credential.next").read_bytes().strip()).hexdigest()
    assert (host / "secrets/admin.credential.next").read_text().strip() == next_digest
    assert "still has a next value" in cluster.run_command("credential", "revoke", "admin", config, check=False).stderr

    copy = shutil.copytree(host, tmp_path / "copy")
    refusal = cluster.run_command("credential", "add", "read", f"--config={copy / 'fencecache.json'}", check=False)
    assert "holds only a digest" in refusal.stderr

    for _ in range(2):
        cluster.run_command("credential", "switch", "admin", config)
    cluster.run_command("credential", "revoke", "admin", config)

    assert {file.name: file.read_text().strip() for file in host.glob("secrets/admin.*")} == {
        "admin.credential": next_digest}
