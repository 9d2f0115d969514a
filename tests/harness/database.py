"""A PostgreSQL server."""

import shutil
import subprocess
from pathlib import Path
from typing import Any

import psycopg

from .cluster import Cluster
from .ports import find_free_port


def find_program_directory() -> Path:
    on_path = shutil.which("initdb")
    programs = (
        [Path(on_path)] if on_path else sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb"))
    )
    if not programs:
        raise RuntimeError(
            "initdb is neither on PATH nor in /usr/lib/postgresql; install PostgreSQL"
        )
    return programs[-1].resolve().parent


class Database:
    """A PostgreSQL server."""

    def __init__(self, directory: Path, port: int | None = None) -> None:
        self.directory = directory
        directory.mkdir(0o700)
        shutil.chown(directory, "postgres")
        self.port = port or find_free_port()
        self.url = f"jdbc:postgresql://127.0.0.1:{self.port}/postgres?user=postgres"

    def run_program(self, name: str, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        program = find_program_directory() / name
        return subprocess.run(
            [program, *map(str, arguments)], check=check, text=True, capture_output=True, timeout=300,
            cwd=self.directory, user="postgres",
            env={"PGDATA": str(self.directory), "PGHOST": "127.0.0.1", "PGPORT": str(self.port)})

    def create_primary(self) -> None:
        self.run_program("initdb", "--auth=trust", "--encoding=UTF8", "--no-sync")
        self.start_server()

    def start_server(self) -> None:
        self.run_program("pg_ctl", "start", "--log=server.log", "--options=-c unix_socket_directories=''")

    def stop_server(self) -> None:
        self.run_program("pg_ctl", "stop", "--mode=immediate")

    def open_session(self) -> psycopg.Connection[tuple[Any, ...]]:
        return psycopg.connect(self.url.removeprefix("jdbc:"), autocommit=True)

    def run_sql(self, statement: str) -> list[tuple[Any, ...]]:
        with self.open_session() as connection:
            cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else []

    def serve_table(self, name: str, cluster: Cluster) -> None:
        cluster.run_command("postgres", "install", "--url", self.url, "--table", name)
        cluster.start_nodes("--postgres-url", self.url)
