import subprocess
from pathlib import Path

from harness import FENCECACHE, Cluster

LAUNCH_SCRIPT = """
set -e
project_directory=$PWD
source scripts/lib/java.sh
source scripts/lib/build.sh
select_java
select_build
exec "$JAVA_HOME/bin/java" -cp "$build_directory/lib/*" "$@"
"""


def wait_for_line(process: subprocess.Popen[str], expected: str) -> None:
    if f"{expected}\n" not in (process.stdout or ()):
        raise RuntimeError(f"the client exited without printing expected={expected}")


def test_session_recovers_after_fallback_of_composed_future(directory: Path, cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0", "--no-authentication")
    cluster.run_command("backup", directory / "store.backup")
    seeds = [f"{node['host']}:{node['port']}" for node in cluster.list_nodes("cache")]
    command = ["bash", "-c", LAUNCH_SCRIPT, "java", str(Path(__file__).parent / "programs/FallbackClient.java"), *seeds]
    with subprocess.Popen(
        command, cwd=FENCECACHE.parent, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as client:
        try:
            wait_for_line(client, "committed")
            cluster.stop_nodes()
            cluster.run_command("restore", directory / "store.backup")
            cluster.run_command("up")
            output, _ = client.communicate("\n", timeout=300)
        finally:
            client.kill()
    if client.returncode != 0:
        raise RuntimeError(f"the client exited with status={client.returncode}")

    assert "last_outcome=answer" in output
