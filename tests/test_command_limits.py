"""The limits of what `import` and `init` detect."""

import subprocess
from pathlib import Path

import pytest
from harness import FENCECACHE, Cluster, expect_failure, wait_until
from test_gateway_writes import read_value

ROW_COUNT = 100_000


@expect_failure("a header without the key column's name looks like a row")
def test_second_header_without_name_of_key_column_is_no_row(cluster: Cluster) -> None:
    text = "code,name\nlamp,Lamp\ndesk,Desk\nsku,title\nchair,Chair\n"

    result = cluster.run_command("import", "-", "--dry-run", "--key-column=code", check=False, input_text=text)

    assert '{"key":"sku"' not in result.stdout


@expect_failure("the built-in store commits a large import in batches", is_race=True)
def test_interrupted_import_into_store_commits_all_rows_or_none(directory: Path, cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    connection = cluster.connect_gateway()
    input_file = directory / "products.csv"
    input_file.write_text("id,title\n" + "".join(f"{row_id},Lamp\n" for row_id in range(1, ROW_COUNT + 1)))

    command = [FENCECACHE, "import", input_file, "--timeout=60", "--data-dir", cluster.directory]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: read_value(connection, "1"), "the first row")
        finally:
            process.kill()

    assert read_value(connection, str(ROW_COUNT)) is not None


@pytest.mark.parametrize("address", ["192.0.2.1", "127.0.1.1"])
def test_init_refuses_two_names_of_one_host(
    directory: Path, cluster: Cluster, monkeypatch: pytest.MonkeyPatch, address: str
) -> None:
    hosts_file = directory / "hosts"
    hosts_file.write_text(f"{address} a.example alias.example\n192.0.2.2 b.example\n192.0.2.3 c.example\n")
    monkeypatch.setenv("JAVA_TOOL_OPTIONS", f"-Djdk.net.hosts.file={hosts_file}")
    cluster.run_command("init", "--output", directory / "separate", "--hosts=a.example,b.example,c.example")

    result = cluster.run_command(
        "init", "--output", directory / "shared", "--hosts=a.example,b.example,alias.example", check=False)

    assert "two primary group members on one host" in result.stderr


def test_new_store_member_refuses_machine_with_address_of_another(directory: Path, cluster: Cluster) -> None:
    cluster.run_command("init", "--output", directory / "shared", "--hosts=192.0.2.1,192.0.2.2,192.0.2.3")
    script = 'ip link set lo up && ip address add 192.0.2.1 dev lo && ip address add 192.0.2.2 dev lo && exec "$@"'
    command = [
        "unshare", "--net", "sh", "-c", script, "sh", str(FENCECACHE), "node", "--id=primary-1",
        f"--config={directory}/shared/fencecache.json", f"--data-dir={directory}/member"]

    # A refusal must not create the files that let the next start pass.
    for _ in range(2):
        result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
        assert result.returncode != 0
        assert "host=192.0.2.2 of node_id=primary-2 is this machine too" in result.stdout + result.stderr
