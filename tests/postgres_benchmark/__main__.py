"""Measures fencecache on PostgreSQL against plain PostgreSQL, alternately, on a temporary server."""

import argparse
from collections.abc import Callable, Iterator

from . import commits, isolation, listings, origin, own_writes, writers
from .deployment import Comparison

# Each takes the seconds per run and the number of runs.
MEASURES: dict[str, Callable[[int, int], Iterator[Comparison]]] = {
    "sql_commits": writers.compare_commit_rates,
    "bulk_writes": writers.compare_bulk_writes,
    "miss_latency": origin.compare_miss_latency,
    "miss_partitions": origin.compare_partition_counts,
    "round_tables": origin.compare_round_latency,
    "idle_cpu": origin.compare_idle_cpu,
    "commit_latency": commits.compare_latency,
    "commit_pipeline": commits.compare_pipeline_rate,
    "commit_tables": commits.compare_table_counts,
    "listings": listings.compare_listings,
    "own_write_read": own_writes.compare_latency,
}
# Each takes minutes, runs once and only if it is named, and returns its report.
TARGETS: dict[str, Callable[[], str]] = {
    "open_load": isolation.measure_open_load,
    "grant": isolation.measure_grant,
    "old_snapshot": isolation.measure_old_snapshot,
}


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/bench-postgres", description=__doc__)
    parser.add_argument(
        "measures", nargs="*", metavar="MEASURE",
        help=f"any of {', '.join(MEASURES)} (default: all of these), or of the targets {', '.join(TARGETS)}")
    parser.add_argument("--seconds", type=int, default=3, help="the duration of one run")
    parser.add_argument("--run-count", type=int, default=3)
    arguments = parser.parse_args()
    if unknown_names := set(arguments.measures) - {*MEASURES, *TARGETS}:
        parser.error(f"measure={min(unknown_names)} is not one of {', '.join([*MEASURES, *TARGETS])}")
    for name in arguments.measures or MEASURES:
        if name in TARGETS:
            print(TARGETS[name](), flush=True)
            continue
        for result in MEASURES[name](arguments.seconds, arguments.run_count):
            print(
                f"measure={result.name} product_{result.unit}={result.product_value:.3f}",
                f"reference_{result.unit}={result.reference_value:.3f}",
                f"ratio={result.product_value / result.reference_value:.2f}", flush=True)


if __name__ == "__main__":
    main()
