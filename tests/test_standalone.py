import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness import Cluster, Database
from harness.gateway import put_value
from harness.polling import wait_until


@contextmanager
def run_standalone(cluster: Cluster, *options: str) -> Iterator[subprocess.Popen[bytes]]:
    environment = {**os.environ, "FENCECACHE_DATA_DIR": str(cluster.directory)}
    with subprocess.Popen([cluster.program, "standalone", *options], env=environment) as process:
        try:
            wait_until(
                lambda: process.poll() is not None
                or cluster.run_command("status", "--check", check=False).returncode == 0,
                "the cluster is healthy")
            assert process.poll() is None
            yield process
        finally:
            process.terminate()


def install_table(cluster: Cluster, database: Database) -> None:
    database.run_sql("CREATE TABLE item (id int PRIMARY KEY, title text); INSERT INTO item VALUES (1, 'Lamp')")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "item")


def test_one_process_serves_reads_and_commits_across_a_restart(cluster: Cluster, database: Database) -> None:
    install_table(cluster, database)

    with run_standalone(cluster, "--postgres-url", database.url) as process:
        nodes = json.loads(cluster.run_command("status", "--json").stdout)["nodes"]
        assert {node["pid"] for node in nodes} == {process.pid}
        assert cluster.run_command("get", "item:1").stdout.strip() == '{"id":1,"title":"Lamp"}'
        put_value(cluster.connect_gateway(), "item:2", '{"title":"Desk"}')
        database.run_sql("UPDATE item SET title = 'Rug' WHERE id = 1")
        wait_until(lambda: cluster.connect_gateway().get("item:1") == b'{"id":1,"title":"Rug"}', "the edit is visible")
    assert process.returncode == 0

    with run_standalone(cluster) as process:
        assert cluster.connect_gateway().get("item:2") == b'{"id":2,"title":"Desk"}'
        assert "is running" in cluster.run_command("standalone", check=False).stderr
        for command in (["stop", "gateway-1"], ["member", "remove", "gateway-1"]):
            result = cluster.run_command(*command, check=False)
            assert result.returncode == 1 and "one `standalone` process" in result.stderr
        assert "options differ" in cluster.run_command("standalone", "--cache-memory=1GiB", check=False).stderr
        cluster.run_command("down")
        assert process.wait(60) == 0


def test_refuses_a_cluster_without_postgres(cluster: Cluster, tmp_path: Path) -> None:
    cluster.run_command("init", "--hosts=127.0.0.1", f"--output={tmp_path / 'store'}")

    assert "--postgres-url is required" in cluster.run_command("standalone", check=False).stderr
    assert "built-in store" in cluster.run_command("standalone", f"--data-dir={tmp_path / 'store'}", check=False).stderr
