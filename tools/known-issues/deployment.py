"""Real processes for one test. A failed set-up step raises anything but AssertionError."""

import json
import os
import shutil
import socket
import subprocess
from pathlib import Path
from typing import Any

import psycopg
import pytest
import redis

FENCECACHE = Path(__file__).resolve().parents[2] / "fencecache"


def expect_failure(reason: str, is_race: bool = False) -> pytest.MarkDecorator:
    """Requires the test's assertion to fail. With is_race, it may also pass."""
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=not is_race)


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


class Database:
    """A PostgreSQL server."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        directory.mkdir(0o700)
        shutil.chown(directory, "postgres")
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.port: int = listener.getsockname()[1]
        self.url = f"jdbc:postgresql://127.0.0.1:{self.port}/postgres?user=postgres"

    def run_program(self, name: str, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        program = max(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"))
        return subprocess.run(
            [program, *map(str, arguments)], check=check, text=True, capture_output=True, timeout=300,
            cwd=self.directory, user="postgres",
            env={"PGDATA": str(self.directory), "PGHOST": "127.0.0.1", "PGPORT": str(self.port)})

    def start_server(self) -> None:
        self.run_program("pg_ctl", "start", "--log=server.log", "--options=-c unix_socket_directories=''")

    def stop_server(self) -> None:
        self.run_program("pg_ctl", "stop", "--mode=immediate")

    def run_sql(self, statement: str) -> list[tuple[Any, ...]]:
        with psycopg.connect(self.url.removeprefix("jdbc:"), autocommit=True) as connection:
            cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else []

    def serve_table(self, name: str, cluster: Cluster) -> None:
        cluster.run_command("postgres", "install", "--url", self.url, "--table", name)
        cluster.start_nodes("--postgres-url", self.url)
