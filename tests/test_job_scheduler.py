"""The runner behind scripts/test must not let a failed job look like a passed one."""

from pathlib import Path

import pytest
from test_runner.job import Job
from test_runner.machine import Capacity
from test_runner.scheduler import Scheduler


def test_reports_each_failure_and_runs_later_jobs(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("test_runner.job.LOG_DIRECTORY", tmp_path)
    scheduler = Scheduler(Capacity(1, max_load=1), timeout_s=10, has_namespaces=True, report_result=print)
    scripts = {"failing": "exit 3", "hanging": "sleep 600", "passing": "true"}

    scheduler.submit_jobs(
        Job(name, "unit", ["sh", "-c", script], core_count=1, is_isolated=True) for name, script in scripts.items()
    )
    scheduler.run_remaining_jobs()

    assert [(result.job.name, result.failure) for result in scheduler.results] == [
        ("failing", "exit_code=3"),
        ("hanging", "timeout_s=10 elapsed"),
        ("passing", None),
    ]
