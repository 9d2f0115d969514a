"""Reads while the primary, or the calling process, has too few CPUs."""

import json
import os
import subprocess
from pathlib import Path

import pytest
from harness import FENCECACHE, expect_failure
from postgres_benchmark.overload import measure_writers
from postgres_benchmark.read_load import open_testbed

HOT_READS = {"op": "read", "distribution": "uniform"}
WORKLOAD = {
    "name": "busy_callers", "seed": 1, "deadline_ms": 250, "timeout_ms": 10_000,
    "topology": {"replica_count": 0, "cache_count": 1, "client_count": 1, "session_count": 10,
                 "primary_reads_per_s": 30_000, "replica_reads_per_s": 30_000, "cache_memory_ratio": 50},
    "keyspace": {
        "row_count": 500, "key_format": "product:{id}", "value_size_bytes": [{"min": 4000, "max": 4000, "weight": 1}]},
    "phases": [
        {"name": "warmup", "duration_s": 10, "warmup": True, "streams": {"reads": HOT_READS | {"keys_per_s": 2000}}},
        {"name": "overload", "duration_s": 2, "streams": {"reads": HOT_READS | {"keys_per_s": 3_000_000}}},
        {"name": "drain", "duration_s": 30, "streams": {"reads": HOT_READS | {"keys_per_s": 100}}}]}


@pytest.mark.slow
@expect_failure("a round's backend gets the CPU share of one writer, so probes time out", is_race=True)
def test_cached_rows_are_served_while_400_writers_saturate_primary() -> None:
    with open_testbed() as testbed:
        load, _ = measure_writers(testbed, sorted(os.sched_getaffinity(0))[:1], writer_count=400)

    if load.count_wrong_answers():
        raise RuntimeError(f"wrong_answer_count={load.count_wrong_answers()}")
    assert load.counts_by_phase["saturated"]["hit_failed"] == 0


@pytest.mark.slow
@expect_failure("the client cannot see the calls whose threads wait for a CPU", is_race=True)
def test_calls_beyond_capacity_of_callers_cpu_are_refused_instead_of_late(directory: Path) -> None:
    workload_file = directory / "workload.json"
    workload_file.write_text(json.dumps(WORKLOAD))
    cpu = max(os.sched_getaffinity(0))

    subprocess.run(
        ["taskset", "--cpu-list", str(cpu), FENCECACHE, "run", workload_file, "--output", directory / "run"],
        check=False, timeout=600)

    report = json.loads((directory / "run/report.json").read_text())
    if report["violation_count"]:
        raise RuntimeError(f"violation_count={report['violation_count']}")
    phase = report["phases"][1]
    assert phase["on_time_share"] + phase["error_share"] >= 0.99
