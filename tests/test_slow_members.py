"""Members of the built-in store that have a slow processor, or little processor time."""

import json
import os
import signal
from pathlib import Path

import pytest
from harness import Cluster, expect_failure, wait_until

RESIGNATION_MESSAGE = "Gave up leadership because this member's process, disk or network stays slow"


def find_leader_id(cluster: Cluster) -> str | None:
    leader_id: str | None = json.loads(cluster.run_command("status", "--json", check=False).stdout)["primary_id"]
    return leader_id


def find_follower_id(cluster: Cluster) -> str:
    leader_id = wait_until(lambda: find_leader_id(cluster), "a leader")
    return next(node["id"] for node in cluster.list_nodes("primary_group") if node["id"] != leader_id)


def read_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@pytest.mark.slow
def test_leader_with_slow_processor_hands_over(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    cluster.start_nodes("--replicas=0")
    slow_id = find_follower_id(cluster)
    cluster.run_command("stop", slow_id)
    with monkeypatch.context() as patch:
        # The interpreter is about ten times slower than compiled code, and never pauses.
        patch.setenv("JAVA_TOOL_OPTIONS", "-Xint")
        cluster.run_command("start", slow_id)

    def try_elect_and_resign() -> bool:
        leader_id = find_leader_id(cluster)
        if RESIGNATION_MESSAGE in (cluster.directory / "logs" / f"{slow_id}.log").read_text():
            return True
        if leader_id not in (None, slow_id):
            cluster.run_command("restart", leader_id)
        return False

    assert wait_until(try_elect_and_resign, "the slow leader's resignation", timeout_s=240)


@pytest.mark.slow
@expect_failure("a starting member replays its log, which takes more processor time than a saturated machine gives")
def test_member_restarts_within_a_minute_on_8_percent_of_a_core(directory: Path, cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    rows_file = directory / "rows.csv"
    rows_file.write_text("key,value\n" + "".join(f"product:{index},{'x' * 300}\n" for index in range(300_000)))
    cluster.run_command("import", rows_file)
    member_id = find_follower_id(cluster)
    os.kill(cluster.read_nodes()[member_id]["pid"], signal.SIGKILL)
    cluster.run_command("stop", member_id)

    cluster.run_command("start", member_id)

    assert read_cpu_seconds(cluster.read_nodes()[member_id]["pid"]) < 0.08 * 60
