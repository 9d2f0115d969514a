import json
import subprocess
import urllib.parse
import urllib.request
from pathlib import Path

import pytest
import redis
from harness import FENCECACHE, Cluster, Database
from harness.gateway import put_value
from harness.polling import wait_until
from harness.ports import find_free_port

MONITORING_DIRECTORY = FENCECACHE.parent / "monitoring"
VIEWS = {
    "seller": {"table": "seller"},
    "page": {"table": "item", "columns": ["title"], "reference": {"seller": {"view": "seller", "on": ["seller_id"]}}}}


@pytest.fixture(autouse=True)
def start_shop(directory: Path, database: Database, cluster: Cluster) -> None:
    database.run_sql("""
        CREATE TABLE seller (id int PRIMARY KEY); CREATE TABLE item (id int PRIMARY KEY, title text, seller_id int);
        INSERT INTO seller VALUES (1); INSERT INTO item VALUES (1, 'Lamp', 1)""")
    views_file = directory / "views.json"
    views_file.write_text(json.dumps({"views": VIEWS}))
    cluster.run_command("postgres", "install", "--url", database.url, "--views", views_file)
    database.serve_table("item", cluster)


def query_values(port: int, expression: str) -> list[str]:
    parameters = urllib.parse.urlencode({"query": expression.replace("$__rate_interval", "5m")})
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://127.0.0.1:{port}/api/v1/query?{parameters}", timeout=60) as response:
        values = [series["value"][1] for series in json.load(response)["data"]["result"]]
    return [value for value in values if value != "NaN"]


def test_each_dashboard_panel_has_data_in_prometheus(directory: Path, cluster: Cluster) -> None:
    configuration = (MONITORING_DIRECTORY / "prometheus.yml").read_text().split("  # Started with")[0]
    (directory / "prometheus.yml").write_text(configuration)
    (directory / "targets.json").write_text(cluster.run_command("config", "targets").stdout)
    (directory / "monitoring.credential").write_text(cluster.read_credential("monitoring"))
    gateway = cluster.connect_gateway()
    port = find_free_port()
    command = ["prometheus", "--config.file=prometheus.yml", f"--web.listen-address=127.0.0.1:{port}"]

    def has_data(expression: str) -> bool:
        put_value(gateway, "item:2", '{"title":"Desk"}')
        gateway.get("page:2")
        with pytest.raises(redis.ResponseError):
            gateway.get("unknown:1")
        return bool(query_values(port, expression))

    with subprocess.Popen(command, cwd=directory) as prometheus:
        try:
            for panel in json.loads((MONITORING_DIRECTORY / "dashboard.json").read_text())["panels"]:
                wait_until(lambda: has_data(panel["targets"][0]["expr"]), f"title={panel['title']} has data")
            assert query_values(port, 'fencecache_postgres_key_invalidations_total{table="page"} > 0')
        finally:
            prometheus.kill()


def test_explain_shows_the_parts_and_the_plan_of_a_key(cluster: Cluster) -> None:
    output = cluster.run_command("explain", "page:1").stdout

    fields = dict(line.split(maxsplit=1) for line in output.splitlines())
    assert fields["nodes"] == "cache-1"
    assert "present=true bytes=34" in fields["read"]
    assert "cached_keys=0 database_keys=2" in fields["primary"]
    assert fields["source"].startswith("view=page of")
    assert "Index Scan using item_pkey" in output
    assert "no row's key is spelled like this" in cluster.run_command("explain", "page:01").stdout
    assert cluster.run_command("explain", "unknown:1'?", check=False).returncode == 2
