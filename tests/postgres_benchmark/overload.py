"""Measures reads while PostgreSQL is overloaded or loses a standby, with fencecache's default settings.

The exit code is 1 after a wrong answer. A missed target does not change it.
"""

import argparse
import contextlib
import json
import os
import re
import signal
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator

from harness import wait_until

from .read_load import UNLIMITED, ReadLoad, Testbed, list_server_processes, open_testbed

HIT_RATE = 10_000
WRITTEN_RATE = 2000
MISS_RATE = 2000
RECOVERY_S = 5
# Without its index, each key of the view scans this table.
REVIEW_SQL = """
CREATE TABLE review AS SELECT id::bigint AS product_id, 1 AS score FROM generate_series(1, 3000) id;
CREATE INDEX review_index ON review (product_id);
ANALYZE review
"""
VIEWS = {"card": {
    "table": "product", "aggregate": {"reviews": {"table": "review", "on": ["product_id"], "avg": ["score"]}}}}


def count_failures(counts: Counter[str]) -> int:
    return counts["hit_failed"] + counts["written_failed"] + counts["miss_failed"]


def describe_failures(counts: Counter[str]) -> str:
    return " ".join(f"failed_{name}={counts[f'{kind}_failed']}/{counts[f'{kind}_failed'] + counts[f'{kind}_answered']}"
                    for kind, name in [("hit", "hits"), ("written", "written_rows"), ("miss", "misses")])


def compute_miss_rate(counts: Counter[str]) -> float:
    """Returns the answered misses per second."""
    return 1000 * counts["miss_answered"] / counts["duration_ms"]


def read_commit_rate(writers: "subprocess.Popen[str]") -> float:
    return float(re.findall(r"tps = ([0-9.]+)", writers.communicate()[0])[0])


def install_view(testbed: Testbed) -> None:
    testbed.primary.run_sql(REVIEW_SQL)
    views_file = testbed.directory / "views.json"
    views_file.write_text(json.dumps({"views": VIEWS}))
    testbed.cluster.run_command("postgres", "install", "--url", testbed.primary.url, "--views", views_file)


def measure_misses(testbed: Testbed, primary_cpus: list[int], is_view: bool) -> tuple[ReadLoad, list[str]]:
    """The capacity is the highest rate of misses with a fixed number of them in progress."""
    if is_view:
        install_view(testbed)
    load = testbed.start_load(miss_prefix="card:" if is_view else "product:")
    testbed.primary.run_sql("DROP INDEX IF EXISTS review_index")
    load.fill_cache()
    load.run_phase("warm_up", 10, HIT_RATE, miss_rate=UNLIMITED, max_pending_miss_count=200)
    testbed.restrict_primary(primary_cpus)
    pending_counts = [100, 300, 1000]
    for count in pending_counts:
        load.run_phase(f"pending_{count}", 5, HIT_RATE, miss_rate=UNLIMITED, max_pending_miss_count=count)
    counts = load.collect_counts()
    capacity = max(compute_miss_rate(counts[f"pending_{count}"]) for count in pending_counts)
    lines = [f"capacity_per_s={capacity:.0f}"]
    for factor in [2, 10]:
        load.run_phase(f"overload_{factor}x", 15, HIT_RATE, miss_rate=factor * capacity)
        load.run_phase(f"recovery_{factor}x", RECOVERY_S, HIT_RATE, miss_rate=capacity / 2)
        load.run_phase(f"recovered_{factor}x", 5, HIT_RATE, miss_rate=capacity / 2)
        overload = load.collect_counts()[f"overload_{factor}x"]
        offered_rate = 1000 * (overload["miss_answered"] + overload["miss_failed"]) / overload["duration_ms"]
        lines.append(
            f"offered={offered_rate / capacity:.1f}x answered={100 * compute_miss_rate(overload) / capacity:.0f}%"
            f" refusal_mean_ms={overload['miss_failed_us'] / max(1, overload['miss_failed']) / 1000:.0f}"
            f" failed_hits={overload['hit_failed']}"
            f" failed_reads_after_{RECOVERY_S}_s={count_failures(counts[f'recovered_{factor}x'])}")
    return load, lines


def measure_writers(testbed: Testbed, primary_cpus: list[int], writer_count: int) -> tuple[ReadLoad, list[str]]:
    """The writers schedule twice the transactions that they complete without any reads."""
    load = testbed.start_load()
    load.fill_cache()
    writers = testbed.start_writers(10, "--client=8", "--rate=2000")
    load.run_phase("warm_up", 10, HIT_RATE, WRITTEN_RATE, MISS_RATE)
    load.collect_counts()
    writers.wait()
    testbed.restrict_primary(primary_cpus)
    capacity = read_commit_rate(testbed.start_writers(8, "--client=16"))
    writers = testbed.start_writers(60, f"--client={writer_count}", f"--rate={2 * capacity}")
    load.run_phase("saturated", 60, HIT_RATE, WRITTEN_RATE, MISS_RATE)
    commit_rate = read_commit_rate(writers)
    load.run_phase("recovery", RECOVERY_S, HIT_RATE, WRITTEN_RATE, MISS_RATE)
    load.run_phase("recovered", 5, HIT_RATE, WRITTEN_RATE, MISS_RATE)
    counts = load.collect_counts()
    return load, [
        f"writer_count={writer_count} scheduled_commits_per_s={2 * capacity:.0f} commits_per_s={commit_rate:.0f}",
        describe_failures(counts["saturated"]),
        f"failed_reads_after_{RECOVERY_S}_s={count_failures(counts['recovered'])}"]


@contextlib.contextmanager
def freeze_processes(process_ids: list[int]) -> Iterator[None]:
    def send_signal(signal_number: int) -> None:
        for process_id in process_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal_number)

    send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        send_signal(signal.SIGCONT)


def measure_standby_faults(testbed: Testbed, is_synchronous: bool) -> tuple[ReadLoad, list[str]]:
    """The only standby fails, with and without its origin. A fault's count includes its recovery."""
    standby = testbed.start_standby()
    if is_synchronous:
        testbed.primary.run_sql("ALTER SYSTEM SET synchronous_standby_names = '*'")
        testbed.primary.run_sql("SELECT pg_reload_conf()")
        wait_until(
            lambda: testbed.primary.run_sql("SELECT 1 FROM pg_stat_replication WHERE sync_state = 'sync'"), "a standby")
    load = testbed.start_load("--replica-url" if is_synchronous else "--unpromotable-replica-url", standby.url)
    load.fill_cache()
    testbed.start_writers(300, "--client=16", "--rate=400")
    (origin,) = testbed.cluster.list_nodes("replica")

    def run_phase(name: str, duration_s: int) -> None:
        load.run_phase(name, duration_s, HIT_RATE, WRITTEN_RATE, MISS_RATE)

    run_phase("warm_up", 10)
    run_phase("steady", 5)
    for name, origin_ids in [("server_frozen", []), ("host_frozen", [origin["pid"]])]:
        with freeze_processes(list_server_processes(standby) + origin_ids):
            run_phase(name, 15)
        run_phase(f"{name}_recovery", 8)
    run_phase("server_lost", 0)
    standby.stop_server()
    run_phase("server_lost_wait", 12)
    standby.start_server()
    run_phase("server_lost_recovery", 8)
    run_phase("host_lost", 0)
    os.kill(origin["pid"], signal.SIGKILL)
    standby.stop_server()
    run_phase("host_lost_wait", 12)
    counts = load.collect_counts()
    lines = []
    for fault in ["steady", "server_frozen", "host_frozen", "server_lost", "host_lost"]:
        total = sum((counts[name] for name in counts if name.startswith(fault)), Counter[str]())
        lines.append(f"{fault}: {describe_failures(total)}")
    return load, lines


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/bench-postgres-overload", description=__doc__)
    parser.add_argument(
        "measure", choices=["row_misses", "view_misses", "writers", "synchronous_standby", "asynchronous_standby"])
    parser.add_argument("--writer-count", type=int, default=400, help="the connections of the measure writers")
    arguments = parser.parse_args()
    cpus = sorted(os.sched_getaffinity(0))
    if len(cpus) < 4:
        parser.error(f"cpu_count={len(cpus)} must be at least 4")
    primary_cpu_count = {"row_misses": 1, "view_misses": 1, "writers": 2}.get(arguments.measure, 0)
    primary_cpus = cpus[:primary_cpu_count]
    os.sched_setaffinity(0, cpus[primary_cpu_count:])
    with open_testbed() as testbed:
        if arguments.measure == "writers":
            load, lines = measure_writers(testbed, primary_cpus, arguments.writer_count)
        elif arguments.measure.endswith("standby"):
            load, lines = measure_standby_faults(testbed, arguments.measure == "synchronous_standby")
        else:
            load, lines = measure_misses(testbed, primary_cpus, arguments.measure == "view_misses")
    print(f"measure={arguments.measure} wrong_answers={load.count_wrong_answers()}", *lines, sep="\n")
    sys.exit(load.count_wrong_answers() > 0)


if __name__ == "__main__":
    main()
