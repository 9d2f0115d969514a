"""A fencecache cluster of real processes."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

import redis

FENCECACHE = Path(__file__).resolve().parents[2] / "fencecache"


class Cluster:
    """A local cluster with one gateway."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory

    def run_command(self, *arguments: object, check: bool = True, input_text: str = "") -> subprocess.CompletedProcess[str]:
        result = subprocess.run(
            [FENCECACHE, *map(str, arguments)], input=input_text, text=True, capture_output=True, timeout=300,
            env={**os.environ, "FENCECACHE_DATA_DIR": str(self.directory)})
        if check and result.returncode != 0:
            raise RuntimeError(f"arguments={arguments} failed: {result.stdout}{result.stderr}")
        return result

    def start_nodes(self, *options: str) -> None:
        self.run_command("up", "--relays=1", "--caches=1", "--gateways=1", *options)

    def stop_nodes(self) -> None:
        if (self.directory / "cluster.json").exists():
            self.run_command("down")

    def list_nodes(self, role: str) -> list[dict[str, Any]]:
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return [node for node in nodes if node["role"] == role]

    def read_credential(self, name: str) -> str:
        return (self.directory / "secrets" / f"{name}.credential").read_text().strip()

    def connect_gateway(self) -> redis.Redis:
        return redis.Redis(
            host="127.0.0.1", port=self.list_nodes("gateway")[0]["resp_port"], socket_timeout=60,
            password=self.read_credential("commit"), single_connection_client=True)
