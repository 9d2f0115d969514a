"""Upgrades a cluster from an earlier commit to this checkout under load, and checks each promise."""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from .cluster import DRIVER_SOURCE, DRIVERS, GATEWAYS, PROJECT_DIRECTORY, Cluster
from .connections import Connection
from .faults import FAULT_DURATION_S, Phases
from .postgres import VIEW_OPTIONS, Postgres
from .record import Record
from .recorder import record_run
from .report import report_record
from .stored_state import check_state, store_state

PRINT_BUILD_DIRECTORY = """set -euo pipefail
project_directory=$PWD
source scripts/lib/java.sh && select_java
source scripts/lib/build.sh && select_build
echo "$build_directory"
"""
ROLLING_STEPS = ["rolling_restart", "earlier_clients", "cut_invalidations", "upgrade_clients"]
# By database, the faults that make the new release recover from the upgraded data.
LATER_FAULTS = {
    "store": ["kill_primary_group", "wipe_primary", "restore_backup"],
    "postgres": ["crash_postgres", "promote_standby"],
}


def read_schema_format(postgres: Postgres) -> str:
    return postgres.run_sql(postgres.primary, "SELECT format_version FROM fencecache.installation")


class UpgradedCluster(Cluster):
    """A cluster whose processes start from the checkout that was selected last."""

    def __init__(self, directory: Path) -> None:
        super().__init__(directory, {})
        self.processes_without_permits: set[str] = set()

    def open_connection(self, interface: str, process: str) -> Connection:
        connection = super().open_connection(interface, process)
        # The set changes only while `process` is stopped, so it is right for every open connection.
        connection.has_permits = process not in self.processes_without_permits
        return connection

    def select_checkout(self, checkout: Path) -> None:
        command = ["bash", "-c", PRINT_BUILD_DIRECTORY]
        build_directory = subprocess.check_output(command, cwd=checkout, text=True).split("\n")[-2]
        os.environ["CLASSPATH"] = f"{build_directory}/lib/*"
        self.checkout = checkout

    def detect_features(self) -> None:
        usage = subprocess.check_output([self.get_program(), "postgres", "install", "--help"])
        self.is_early_release = b"--views" not in usage
        if '"PERMIT"' not in (self.checkout / DRIVER_SOURCE).read_text():
            self.processes_without_permits = {*DRIVERS, *GATEWAYS}

    def install_release(self, postgres: Postgres | None) -> None:
        self.select_checkout(PROJECT_DIRECTORY)
        if postgres:
            postgres.run_install(self)

    def restart_nodes_in_turn(self, postgres: Postgres | None) -> None:
        self.install_release(postgres)
        self.run_command("restart")

    def upgrade_all_at_once(self, record: Record, postgres: Postgres | None) -> None:
        """Writers in plain SQL keep running. The new nodes can refuse the earlier clients."""
        state = store_state(self)
        self.run_command("down")
        self.processes_without_permits -= set(GATEWAYS)
        install_start = time.monotonic()
        earlier_format = postgres and read_schema_format(postgres)
        self.install_release(postgres)
        if postgres and read_schema_format(postgres) != earlier_format:
            # A new schema format changes every table's fingerprint.
            record.versions_raised_at = install_start
        self.run_command("up")
        if postgres and self.is_early_release:
            postgres.run_install(self, *VIEW_OPTIONS)
        time.sleep(FAULT_DURATION_S)
        record.versions_raised_until = time.monotonic()
        self.upgrade_clients(record)
        check_state(self, state)

    def upgrade_clients(self, record: Record) -> None:
        for name in DRIVERS:
            self.drivers[name].kill()
            self.drivers[name].wait()
            self.processes_without_permits.discard(name)
            self.start_driver(name)
        record.upgraded_at = time.monotonic()
        self.detect_features()

    def list_phases(self, record: Record, postgres: Postgres | None) -> Phases:
        return {
            "before": lambda: time.sleep(FAULT_DURATION_S),
            "rolling_restart": lambda: self.restart_nodes_in_turn(postgres),
            "earlier_clients": lambda: time.sleep(FAULT_DURATION_S),
            "upgrade_clients": lambda: self.upgrade_clients(record),
            "upgrade_all_at_once": lambda: self.upgrade_all_at_once(record, postgres),
        }


def check_upgrade(directory: Path, database: str, earlier_checkout: Path, steps: list[str]) -> bool:
    print(f"database={database}", flush=True)
    directory.mkdir()
    cluster = UpgradedCluster(directory)
    # Early releases keep a request id for 75 s.
    cluster.max_resend_age_s = 60
    # Both builds are complete before the load starts.
    cluster.select_checkout(PROJECT_DIRECTORY)
    cluster.select_checkout(earlier_checkout)
    cluster.detect_features()
    phase_names = ["before", *steps, "no_fault", *LATER_FAULTS[database]]
    return report_record(record_run(cluster, database, phase_names, cluster.list_phases))


def export_commit(commit: str, checkout: Path) -> None:
    archive = subprocess.check_output(["git", "archive", "--", commit], cwd=PROJECT_DIRECTORY)
    checkout.mkdir()
    subprocess.run(["tar", "-x"], input=archive, cwd=checkout, check=True)


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/check-upgrade", description=__doc__)
    parser.add_argument("commit", help="the commit or tag to upgrade from")
    parser.add_argument(
        "--all-at-once",
        action="store_true",
        help="stop all nodes first, for another protocol version",
    )
    parser.add_argument("--only", choices=LATER_FAULTS, help="use one database instead of both")
    arguments = parser.parse_args()

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="upgrade-check-"))
    print(f"commit={arguments.commit} output={directory}", flush=True)
    try:
        export_commit(arguments.commit, directory / "earlier")
    except subprocess.CalledProcessError:
        parser.error(f"commit={arguments.commit} cannot be exported")
    steps = ["upgrade_all_at_once"] if arguments.all_at_once else ROLLING_STEPS
    results = [
        check_upgrade(directory / database, database, directory / "earlier", steps)
        for database in ([arguments.only] if arguments.only else LATER_FAULTS)
    ]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
