import json
import shutil
import time
import urllib.request
from pathlib import Path

from harness import Cluster, Database, expect_failure


def publish_prefixes(cluster: Cluster, prefixes: list[str]) -> None:
    """Leaves the configuration file as it was, like that of another host."""
    config_file = cluster.directory / "fencecache.json"
    original_text = config_file.read_text()
    config_file.write_text(json.dumps({**json.loads(original_text), "uncached_prefixes": prefixes}))
    cluster.run_command("config", "publish")
    config_file.write_text(original_text)


def fetch_entry_count(cluster: Cluster) -> int:
    request = urllib.request.Request(
        f"http://127.0.0.1:{cluster.list_nodes('cache')[0]['admin_port']}/status",
        headers={"Authorization": f"Bearer {cluster.read_credential('monitoring')}"})
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60) as response:
        return int(json.load(response)["metrics"]["entries"])


def is_stock_cached(cluster: Cluster) -> bool:
    """Returns whether reads of the prefix stock: fill the cache node."""
    initial_count = fetch_entry_count(cluster)
    for key_index in range(10):
        cluster.run_command("get", f"stock:{key_index}", "--timeout=60")
        time.sleep(0.2)
        if fetch_entry_count(cluster) > initial_count:
            return True
    return False


@expect_failure("no file of the restored cluster has the prefix", is_race=True)
def test_prefix_applies_after_restore_into_empty_directories(directory: Path, cluster: Cluster) -> None:
    cluster.run_command("up", "--replicas=0", "--relays=1", "--caches=1")
    cluster.run_command("backup", directory / "store.backup")
    publish_prefixes(cluster, ["stock:"])
    cluster.stop_nodes()
    shutil.rmtree(cluster.directory / "nodes")
    cluster.run_command("restore", directory / "store.backup")
    cluster.run_command("up")

    assert not is_stock_cached(cluster)


@expect_failure("the signing secret and cluster_id identify a cluster, so the earlier removal counts", is_race=True)
def test_prefix_applies_in_new_cluster_with_earlier_files(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE stock (id int PRIMARY KEY, quantity int)")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "stock")
    cluster.run_command("up", "--relays=1", "--caches=1", "--postgres-url", database.url, "--uncached-prefix=stock:")
    publish_prefixes(cluster, [])
    cluster.stop_nodes()
    shutil.rmtree(cluster.directory / "nodes")
    members = json.loads((cluster.directory / "fencecache.json").read_text())["members"]
    # Unlike `up`, `start` and `node` do not compare the file with the published list.
    cluster.run_command("start", *(member["id"] for member in members))

    assert not is_stock_cached(cluster)
