"""A fencecache cluster of real processes."""

import json
import os
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import redis

FENCECACHE = Path(__file__).resolve().parents[2] / "fencecache"


class Cluster:
    """A local cluster that the start script `program` manages."""

    def __init__(self, directory: Path, program: Path = FENCECACHE) -> None:
        self.directory = directory
        self.program = program

    def run_command(
        self, *arguments: object, check: bool = True, input_text: str = ""
    ) -> subprocess.CompletedProcess[str]:
        result = subprocess.run(
            [self.program, *map(str, arguments)], input=input_text, text=True, capture_output=True, timeout=600,
            env={**os.environ, "FENCECACHE_DATA_DIR": str(self.directory)})
        if check and result.returncode != 0:
            raise RuntimeError(f"arguments={arguments} failed: {result.stdout}{result.stderr}")
        return result

    def start_nodes(self, *options: str) -> None:
        """Starts a small cluster with one gateway."""
        self.run_command("up", "--relays=1", "--caches=1", "--gateways=1", *options)

    def start_with_settings(self, settings: dict[str, Any], *options: str) -> None:
        with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
            json.dump(settings, file)
            file.flush()
            self.run_command("up", f"--config={file.name}", *options)

    def stop_nodes(self) -> None:
        if (self.directory / "cluster.json").exists():
            self.run_command("down")

    def read_nodes(self) -> dict[str, dict[str, Any]]:
        return {node["id"]: node for node in json.loads((self.directory / "cluster.json").read_text())["nodes"]}

    def list_nodes(self, role: str) -> list[dict[str, Any]]:
        return [node for node in self.read_nodes().values() if node["role"] == role]

    def read_credential(self, name: str) -> str:
        return (self.directory / "secrets" / f"{name}.credential").read_text().strip()

    def connect_gateway(self) -> redis.Redis:
        return redis.Redis(
            host="127.0.0.1", port=self.list_nodes("gateway")[0]["resp_port"], socket_timeout=60,
            password=self.read_credential("commit"), single_connection_client=True)


@contextmanager
def open_temporary_cluster() -> Iterator[Cluster]:
    """Yields a cluster that is not started, and afterwards stops it and deletes its files."""
    with tempfile.TemporaryDirectory(prefix="fencecache-") as directory:
        cluster = Cluster(Path(directory, "cluster"))
        try:
            yield cluster
        finally:
            cluster.stop_nodes()
