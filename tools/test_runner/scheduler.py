"""Runs jobs concurrently within the machine's capacity."""

import contextlib
import os
import signal
import subprocess
import time
from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from .job import Job, Result
from .machine import ISOLATION_PREFIX, Capacity, LoadMeter

# At most one job starts in an interval, so that the JVMs of many clusters do not start at once.
POLL_INTERVAL_S = 0.4


@dataclass
class RunningJob:
    job: Job
    process: subprocess.Popen[bytes]
    start_s: float

    def kill_processes(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)


class Scheduler:
    def __init__(
        self, capacity: Capacity, timeout_s: float, has_namespaces: bool, report_result: Callable[[Result], None]
    ) -> None:
        self.capacity = capacity
        self.timeout_s = timeout_s
        self.has_namespaces = has_namespaces
        self.report_result = report_result
        self.load_meter = LoadMeter()
        self.origin_s = time.monotonic()
        self.pending: deque[Job] = deque()
        self.running: list[RunningJob] = []
        self.results: list[Result] = []

    def submit_jobs(self, jobs: Iterable[Job]) -> None:
        """Starts the jobs of the lowest priority at once, and queues the others in order."""
        for job in jobs:
            if job.core_count == 0:
                self.start_job(job)
            else:
                self.pending.append(job)

    def run_job(self, job: Job) -> Result:
        self.start_job(job)
        self.run_until(lambda: any(result.job is job for result in self.results))
        return next(result for result in self.results if result.job is job)

    def run_remaining_jobs(self) -> None:
        self.run_until(lambda: not self.pending and not self.running)

    def kill_jobs(self) -> None:
        for running in self.running:
            running.kill_processes()

    def run_until(self, is_done: Callable[[], bool]) -> None:
        while not is_done():
            load = self.load_meter.measure_load()
            if self.pending and self.has_capacity(self.pending[0], load):
                self.start_job(self.pending.popleft())
            time.sleep(POLL_INTERVAL_S)
            self.running = [running for running in self.running if not self.collect_result(running)]

    def has_capacity(self, job: Job, load: float) -> bool:
        used_core_count = sum(running.job.core_count for running in self.running)
        return used_core_count == 0 or (
            used_core_count + job.core_count <= self.capacity.core_count and load <= self.capacity.max_load
        )

    def start_job(self, job: Job) -> None:
        command = job.command
        if job.core_count == 0:
            command = ["nice", "-n", "19", *command]
        if job.is_isolated and self.has_namespaces:
            command = [*ISOLATION_PREFIX, *command]
        with job.get_log_file().open("wb") as log:
            process = subprocess.Popen(
                command, cwd=job.directory, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=0
            )
        self.running.append(RunningJob(job, process, self.read_clock()))

    def collect_result(self, running: RunningJob) -> bool:
        """Records the result and returns True if the job has ended."""
        # A job of the lowest priority can wait for idle time during the whole run.
        is_overdue = running.job.core_count > 0 and self.read_clock() - running.start_s > self.timeout_s
        if is_overdue:
            running.kill_processes()
        process_id, status, usage = os.wait4(running.process.pid, os.WNOHANG)
        if process_id == 0:
            return False
        exit_code = running.process.returncode = os.waitstatus_to_exitcode(status)
        failure = None
        if exit_code != 0:
            failure = f"timeout_s={self.timeout_s} elapsed" if is_overdue else f"exit_code={exit_code}"
        result = Result(running.job, failure, running.start_s, self.read_clock(), usage.ru_utime + usage.ru_stime)
        self.results.append(result)
        self.report_result(result)
        return True

    def read_clock(self) -> float:
        return time.monotonic() - self.origin_s
