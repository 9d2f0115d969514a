"""A temporary PostgreSQL primary with a prompt and a delayed standby."""

import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from .cluster import FENCECACHE, find_free_port, wait_until
from .connections import HOST
from .record import HistoryChange

PACKAGE_DIRECTORY = Path(__file__).resolve().parent
TABLE_OPTIONS = ["--table=product", "--table=stock"]
INSTALL_OPTIONS = [
    [*TABLE_OPTIONS, f"--views={PACKAGE_DIRECTORY / 'views.json'}"],
    ["--table=mirror", "--columns=body"],
    ["--table=document", "--value-column=body"],
]
APPLY_DELAYS = {"standby": "0", "delayed_standby": "8s"}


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


class Postgres:
    def __init__(self) -> None:
        self.program_directory = find_program_directory()
        self.directory = Path(tempfile.mkdtemp(prefix="independent-check-"))
        self.ports = {name: find_free_port() for name in ["primary", *APPLY_DELAYS]}
        self.primary = "primary"
        self.bulk_row_count = 0
        # PostgreSQL refuses to run as root.
        self.system_user = "nobody" if os.geteuid() == 0 else None
        if self.system_user:
            shutil.chown(self.directory, self.system_user)

    def run_program(self, name: str, *arguments: str) -> None:
        subprocess.run(
            [self.program_directory / name, *arguments],
            cwd=self.directory,
            user=self.system_user,
            stdout=subprocess.DEVNULL,
            check=True,
        )

    def run_sql(self, server: str, sql: str, role: str = "postgres") -> str:
        url = f"postgresql://{role}@{HOST}:{self.ports[server]}/postgres"
        command = [str(self.program_directory / "psql"), "-XqAt", "-v", "ON_ERROR_STOP=1", url]
        result = subprocess.run(
            command, input=sql, capture_output=True, text=True, timeout=90, check=True
        )
        return result.stdout.strip()

    def start_server(self, name: str) -> None:
        options = f"-p {self.ports[name]} -h {HOST} -k ''"
        options += f" -c recovery_min_apply_delay={APPLY_DELAYS.get(name, 0)} -c wal_keep_size=1GB"
        self.run_program("pg_ctl", "start", "-D", name, "-l", f"{name}.log", "-o", options)

    def start_servers(self) -> list[str]:
        """Creates the servers and tables, and returns the options for `fencecache up`."""
        self.run_program("initdb", "primary", "-U", "postgres", "-A", "trust", "-E", "UTF8", "-N")
        self.start_server("primary")
        self.run_sql("primary", "CREATE ROLE shop LOGIN; ALTER DATABASE postgres OWNER TO shop")
        self.run_sql("primary", (PACKAGE_DIRECTORY / "schema.sql").read_text(), "shop")
        for name in APPLY_DELAYS:
            source = f"postgresql://postgres@{HOST}:{self.ports['primary']}"
            self.run_program("pg_basebackup", "-d", source, "-D", name, "-R", "-N", "-c", "fast")
            self.start_server(name)
        self.install_triggers()
        replica_options = [
            f"--postgres-replica-url={self.format_url(name)}" for name in APPLY_DELAYS
        ]
        return [f"--postgres-url={self.format_url('primary')}", *replica_options, *TABLE_OPTIONS]

    def format_url(self, server: str) -> str:
        return f"jdbc:postgresql://{HOST}:{self.ports[server]}/postgres?user=shop"

    def install_triggers(self) -> None:
        url = self.format_url(self.primary)
        for options in INSTALL_OPTIONS:
            subprocess.run([FENCECACHE, "postgres", "install", "--url", url, *options], check=True)

    def stop_servers(self) -> None:
        for name in self.ports:
            if (self.directory / name / "postmaster.pid").exists():
                self.stop_server(name, "immediate")
        shutil.rmtree(self.directory)

    def stop_server(self, name: str, shutdown_mode: str) -> None:
        self.run_program("pg_ctl", "stop", "-D", name, "-m", shutdown_mode)

    def restart_server(self, name: str, shutdown_mode: str) -> None:
        self.stop_server(name, shutdown_mode)
        self.start_server(name)

    def promote_standby(self) -> HistoryChange:
        """Promotes a standby that lacks the last 2 s of commits. The old primary keeps running."""
        retained_before, lost_after = self.disconnect_standby()
        time.sleep(2)
        return self.run_promotion(retained_before, lost_after)

    def disconnect_standby(self) -> tuple[float, float]:
        """Returns `retained_before` and `lost_after` for the standby's promotion."""

        def wait_for_standby(condition: str) -> None:
            wait_until(lambda: self.run_sql("standby", f"SELECT {condition}") == "t", condition)

        retained_before = time.monotonic()
        flushed_lsn = self.run_sql("primary", "SELECT pg_current_wal_flush_lsn()")
        wait_for_standby(f"pg_last_wal_receive_lsn() >= '{flushed_lsn}'")
        self.run_sql("standby", "ALTER SYSTEM SET primary_conninfo = ''; SELECT pg_reload_conf()")
        wait_for_standby("count(*) = 0 FROM pg_stat_wal_receiver")
        return retained_before, time.monotonic()

    def run_promotion(self, retained_before: float, lost_after: float) -> HistoryChange:
        start = time.monotonic()
        self.run_sql("standby", "SELECT pg_promote()")
        self.primary = "standby"
        return HistoryChange(start, time.monotonic(), retained_before, lost_after)
