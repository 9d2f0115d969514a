"""Prints and stores the results and times of a run."""

import json
import re
from pathlib import Path

from .job import LOG_DIRECTORY, Job, Result

DURATION_FILE = Path(__file__).with_name("durations.json")
DEFAULT_DURATION_S = 90
EXCERPT_LINE_COUNT = 60
SUMMARY_LINE_COUNT = 8
# Where the failures begin in the output of JUnit, pytest and Maven.
FAILURE_START = re.compile(r"^(Failures \(\d+\):|=+ (FAILURES|ERRORS) =+|\[ERROR]|\[WARNING] .*\.java:)", re.MULTILINE)
LIBRARY_FRAME = re.compile(r"\s+(at )?(java\.base/|org\.junit\.|org\.assertj\.|\[\.\.\.\])")


def sort_longest_first(jobs: list[Job]) -> list[Job]:
    durations: dict[str, int] = json.loads(DURATION_FILE.read_text())
    return sorted(jobs, key=lambda job: -durations.get(job.name, DEFAULT_DURATION_S))


def store_durations(results: list[Result]) -> None:
    durations = {result.job.name: round(result.duration_s) for result in results if result.job.core_count > 0}
    DURATION_FILE.write_text(json.dumps(durations, indent=0, sort_keys=True) + "\n")


def print_result(result: Result) -> None:
    status = "FAILED" if result.failure else "passed"
    print(f"[{result.end_s:5.0f} s] {status} {result.duration_s:4.0f} s  {result.job.name}", flush=True)


def print_summary(results: list[Result]) -> None:
    """Prints the failed jobs' names and causes last, where a truncated log still shows them."""
    failures = [result for result in results if result.failure]
    for result in failures:
        print(f"\n===== FAILED {result.job.name}: {result.failure}\n{read_failure_excerpt(result.job)}")
    stage_table = format_stage_table(results)
    print(f"\n{stage_table}\n")
    rows = [f"{result.duration_s:.0f}\t{result.cpu_s:.0f}\t{result.job.name}" for result in results]
    (LOG_DIRECTORY / "times.txt").write_text("\n".join([stage_table, "", "duration_s\tcpu_s\tjob", *rows, ""]))
    for result in failures:
        print(f"FAILED {result.job.name}\n       log: {result.job.get_log_file()}")
        for line in read_failure_excerpt(result.job).splitlines()[:SUMMARY_LINE_COUNT]:
            print(f"       {line}")
    duration_s = max((result.end_s for result in results), default=0)
    print(f"{len(results) - len(failures)} of {len(results)} jobs passed in {duration_s:.0f} s")


def format_stage_table(results: list[Result]) -> str:
    stages: dict[str, list[Result]] = {}
    for result in sorted(results, key=lambda result: result.start_s):
        stages.setdefault(result.job.stage, []).append(result)
    lines = [f"{'stage':12} {'jobs':>5} {'start_s':>8} {'end_s':>8} {'sum_s':>8} {'cpu_s':>8}  longest job"]
    for stage, members in stages.items():
        longest = max(members, key=lambda result: result.duration_s)
        lines.append(
            f"{stage:12} {len(members):5} {members[0].start_s:8.0f} {max(member.end_s for member in members):8.0f}"
            f" {sum(member.duration_s for member in members):8.0f} {sum(member.cpu_s for member in members):8.0f}"
            f"  {longest.job.name} ({longest.duration_s:.0f} s)"
        )
    return "\n".join(lines)


def read_failure_excerpt(job: Job) -> str:
    log = job.get_log_file().read_text(errors="replace")
    start = FAILURE_START.search(log)
    lines = [line[:300] for line in log[start.start() if start else 0:].splitlines() if not LIBRARY_FRAME.match(line)]
    return "\n".join(lines[:EXCERPT_LINE_COUNT] if start else lines[-EXCERPT_LINE_COUNT:])
