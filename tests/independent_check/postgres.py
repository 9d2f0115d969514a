"""A temporary PostgreSQL primary with a prompt and a delayed standby."""

import os
import shutil
import subprocess
import tempfile
import time
from functools import cache
from pathlib import Path

from harness import find_free_port, wait_until
from harness.database import find_program_directory

from .applications import describe_django_views
from .cluster import Cluster
from .connections import HOST
from .record import HistoryChange

PACKAGE_DIRECTORY = Path(__file__).resolve().parent
TABLE_OPTIONS = ["--table=product", "--table=stock"]
INSTALL_OPTIONS = [
    TABLE_OPTIONS,
    ["--table=mirror", "--columns=body"],
    ["--table=document", "--value-column=body"],
]
VIEW_OPTIONS = [f"--views={PACKAGE_DIRECTORY / 'views.json'}"]
APPLY_DELAYS = {"standby": "0", "delayed_standby": "8s"}
SYNCHRONOUS_STANDBYS = {"primary": "standby", "standby": "delayed_standby"}


@cache
def has_failover_option(program: str) -> bool:
    return b"--failover" in subprocess.check_output([program, "postgres", "install", "--help"])


class Postgres:
    failover_mode = "manual"

    def __init__(self) -> None:
        self.program_directory = find_program_directory()
        self.directory = Path(tempfile.mkdtemp(prefix="independent-check-"))
        self.ports = {name: find_free_port() for name in ["primary", "restored", *APPLY_DELAYS]}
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
        url = self.format_libpq_url(server, role)
        command = [str(self.program_directory / "psql"), "-XqAt", "-v", "ON_ERROR_STOP=1", url]
        result = subprocess.run(
            command, input=sql, capture_output=True, text=True, timeout=90, check=True
        )
        return result.stdout.strip()

    def start_server(self, name: str) -> None:
        options = f"-p {self.ports[name]} -h {HOST} -k ''"
        options += f" -c recovery_min_apply_delay={APPLY_DELAYS.get(name, 0)} -c wal_keep_size=1GB"
        # Only the commits through fencecache wait for the standby.
        options += f" -c cluster_name={name} -c synchronous_commit=local"
        options += f" -c synchronous_standby_names={SYNCHRONOUS_STANDBYS.get(name, '')}"
        self.run_program("pg_ctl", "start", "-D", name, "-l", f"{name}.log", "-o", options)

    def start_servers(self, cluster: Cluster) -> list[str]:
        """Creates the servers and tables, and returns the options for `fencecache up`."""
        self.create_server("primary")
        self.create_tables(cluster)
        for name in APPLY_DELAYS:
            self.create_standby(name)
        self.install_triggers(cluster)
        replica_options = [
            f"--postgres-replica-url={self.format_url(name)}" for name in APPLY_DELAYS
        ]
        return [f"--postgres-url={self.format_url('primary')}", *replica_options, *TABLE_OPTIONS]

    def create_tables(self, cluster: Cluster) -> None:
        for name in ["schema.sql", "listings.sql"] if cluster.has_listings else ["schema.sql"]:
            self.run_sql(self.primary, (PACKAGE_DIRECTORY / name).read_text(), "shop")

    def create_server(self, name: str) -> None:
        self.run_program("initdb", name, "-U", "postgres", "-A", "trust", "-E", "UTF8", "-N")
        self.start_server(name)
        self.run_sql(name, "CREATE ROLE shop LOGIN IN ROLE pg_read_all_stats")
        self.run_sql(name, "ALTER DATABASE postgres OWNER TO shop")

    def create_standby(self, name: str) -> None:
        self.take_base_backup(name, "-R")
        self.start_server(name)

    def take_base_backup(self, name: str, *options: str) -> None:
        source = self.format_libpq_url(self.primary)
        self.run_program("pg_basebackup", "-d", source, "-D", name, "-N", "-c", "fast", *options)

    def delete_server(self, name: str) -> None:
        self.stop_server(name, "immediate")
        shutil.rmtree(self.directory / name)

    def format_libpq_url(self, server: str, role: str = "postgres") -> str:
        return f"postgresql://{role}@{HOST}:{self.ports[server]}/postgres"

    def format_primary_url(self) -> str:
        """Returns the libpq URL of the applications' database."""
        return self.format_libpq_url(self.primary, "shop")

    def format_url(self, server: str) -> str:
        return f"jdbc:postgresql://{HOST}:{self.ports[server]}/postgres?user=shop"

    def install_triggers(self, cluster: Cluster) -> None:
        for options in INSTALL_OPTIONS:
            self.run_install(cluster, *options)
        if not cluster.is_early_release:
            self.run_install(cluster, *VIEW_OPTIONS)
        if cluster.has_listings:
            self.run_install(cluster, f"--views={PACKAGE_DIRECTORY / 'listings.json'}")
        if cluster.has_applications:
            views_file = cluster.directory / "django-views.json"
            views_file.write_bytes(describe_django_views(self.format_primary_url()))
            self.run_install(cluster, f"--views={views_file}")

    def run_install(self, cluster: Cluster, *options: str) -> None:
        command = [cluster.get_program(), "postgres", "install", *options]
        if has_failover_option(cluster.get_program()):
            command.append(f"--failover={self.failover_mode}")
        subprocess.run([*command, "--url", self.format_url(self.primary)], check=True)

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

    def confirm_standby(self) -> None:
        """Confirms the promoted standby, and gives it a synchronous standby of its own."""
        self.run_sql("standby", "SELECT fencecache.confirm_primary()")
        self.delete_server("delayed_standby")
        self.create_standby("delayed_standby")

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
        end = time.monotonic()
        return HistoryChange(start, end, retained_before, lost_after, is_promotion=True)
