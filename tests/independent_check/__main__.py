"""Records what clients send and receive while nodes fail, and checks it against each promise."""

import argparse
import json
import random
import signal
import sys
import tempfile
from pathlib import Path

from .browser import check_browser_protection
from .cluster import Cluster
from .interfaces import check_interfaces
from .record import load_record
from .recorder import record_run
from .report import report_record

PARTS = ["store", "postgres", "promotion", "restores", "patroni", "interfaces", "browser"]


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/check-independently", description=__doc__)
    parser.add_argument("--only", choices=PARTS, help="run one part instead of all")
    parser.add_argument("--phases", nargs="+", help="run these fault phases, in this order")
    parser.add_argument("--shard", nargs=2, type=int, default=(1, 1), metavar=("I", "N"),
                        help="run every N-th phase from the I-th")
    parser.add_argument("--settings", type=json.loads, default={}, help="cluster settings, as JSON")
    parser.add_argument("--zones", action="store_true", help="use three zones, and add their faults")
    parser.add_argument("--applications", action="store_true",
                        help="add two hosts, each with a host gateway and a Django, Express and Spring application")
    parser.add_argument("--listings", action="store_true", help="on PostgreSQL, add listings and aggregates")
    parser.add_argument("--seed", type=int, default=random.randrange(1_000_000))
    parser.add_argument("--output", type=Path, help="a new directory for the records and logs")
    parser.add_argument("--record", type=Path, help="check this record.json instead of recording")
    arguments = parser.parse_args()
    if arguments.record:
        return 0 if report_record(load_record(arguments.record)) else 1

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    output_directory = arguments.output or Path(tempfile.mkdtemp(prefix="independent-check-"))
    passed = True
    for part in [arguments.only] if arguments.only else PARTS:
        directory = output_directory.resolve() / part
        if directory.exists():
            parser.error(f"directory={directory} already exists")
        directory.mkdir(parents=True)
        print(f"part={part} seed={arguments.seed} output={directory}", flush=True)
        random.seed(arguments.seed)
        if part == "browser":
            passed &= check_browser_protection(directory)
        elif part == "interfaces":
            passed &= check_interfaces(directory)
        else:
            cluster = Cluster(directory, arguments.settings, arguments.zones)
            cluster.has_applications = arguments.applications
            cluster.has_listings = arguments.listings and part != "store"
            passed &= report_record(record_run(cluster, part, arguments.phases, shard=arguments.shard))
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main())
