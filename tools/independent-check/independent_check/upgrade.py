"""Upgrades a cluster from an earlier commit to this checkout under load, and checks each promise."""

import argparse
import os
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from .cluster import DRIVERS, PROJECT_DIRECTORY, Cluster
from .faults import FAULT_DURATION_S, Phases
from .recorder import record_run
from .report import report_record

PRINT_BUILD_DIRECTORY = """set -euo pipefail
project_directory=$PWD
source scripts/lib/java.sh && select_java
source scripts/lib/build.sh && select_build
echo "$build_directory"
"""


class UpgradedCluster(Cluster):
    """A cluster whose processes start from the checkout that was selected last."""

    def select_checkout(self, checkout: Path) -> None:
        command = ["bash", "-c", PRINT_BUILD_DIRECTORY]
        build_directory = subprocess.check_output(command, cwd=checkout, text=True).split("\n")[-2]
        os.environ["CLASSPATH"] = f"{build_directory}/lib/*"
        self.checkout = checkout

    def has_shared_session(self) -> bool:
        """Early releases do not promise one session across gateways."""
        documented = "shared_session" in (self.checkout / "docs/gateway.md").read_text()
        return documented and super().has_shared_session()

    def upgrade_nodes(self, all_at_once: bool) -> None:
        if all_at_once:
            self.run_command("down")
        self.select_checkout(PROJECT_DIRECTORY)
        self.run_command("up" if all_at_once else "restart")

    def upgrade_clients(self) -> None:
        for name in DRIVERS:
            self.drivers[name].kill()
            self.drivers[name].wait()
            self.start_driver(name)

    def list_phases(self, all_at_once: bool) -> Phases:
        return {
            "before": lambda: time.sleep(FAULT_DURATION_S),
            "upgrade_nodes": lambda: self.upgrade_nodes(all_at_once),
            "earlier_clients": lambda: time.sleep(FAULT_DURATION_S),
            "upgrade_clients": self.upgrade_clients,
            "after": lambda: time.sleep(FAULT_DURATION_S),
        }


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
    arguments = parser.parse_args()

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="upgrade-check-"))
    print(f"commit={arguments.commit} output={directory}", flush=True)
    try:
        export_commit(arguments.commit, directory / "earlier")
    except subprocess.CalledProcessError:
        parser.error(f"commit={arguments.commit} cannot be exported")
    cluster = UpgradedCluster(directory, {})
    # Early releases keep a request id for 75 s.
    cluster.max_resend_age_s = 30
    # Both builds are complete before the load starts.
    cluster.select_checkout(PROJECT_DIRECTORY)
    cluster.select_checkout(directory / "earlier")
    phases = cluster.list_phases(arguments.all_at_once)
    if arguments.all_at_once:
        # A phase must end with every caller served, and the new nodes refuse the earlier clients.
        steps = [phases[name] for name in ("upgrade_nodes", "earlier_clients", "upgrade_clients")]
        phases = {
            "before": phases["before"],
            "upgrade": lambda: [step() for step in steps],
            "after": phases["after"],
        }
    return 0 if report_record(record_run(cluster, "store", list(phases), phases)) else 1


if __name__ == "__main__":
    sys.exit(main())
