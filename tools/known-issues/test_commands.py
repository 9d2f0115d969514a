from pathlib import Path

import redis
from deployment import Cluster, Database, expect_failure


@expect_failure("rows are validated 10,000 at a time")
def test_import_with_late_unique_violation_changes_nothing(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY, sku int UNIQUE)")
    database.serve_table("product", cluster)
    text = "id,sku\n" + "".join(f"{row_id},{row_id}\n" for row_id in range(1, 11_000)) + "11000,1\n"

    cluster.run_command("import", "-", "--key-prefix=product:", input_text=text, check=False)

    assert database.run_sql("SELECT count(*) FROM product") == [(0,)]


@expect_failure("a header that shares only the key's name reads as a row")
def test_import_recognizes_second_header_among_textual_keys(cluster: Cluster) -> None:
    result = cluster.run_command("import", "-", "--dry-run", input_text="id,title\nlamp,Lamp\nid,price\ndesk,3\n", check=False)

    assert '{"key":"id"' not in result.stdout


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


@expect_failure("init checks the members' separation only without --primary-hosts")
def test_init_refuses_two_store_members_on_one_host(directory: Path, cluster: Cluster) -> None:
    result = cluster.run_command(
        "init", "--hosts=192.0.2.1,192.0.2.2", "--primary-hosts=192.0.2.1,192.0.2.2,192.0.2.1",
        "--output", directory / "output", check=False)

    assert result.returncode != 0
