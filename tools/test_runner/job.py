"""A process that the runner starts, and its outcome."""

import re
from dataclasses import dataclass
from pathlib import Path

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
LOG_DIRECTORY = PROJECT_DIRECTORY / "target/test-logs"


@dataclass(frozen=True)
class Job:
    name: str
    stage: str
    command: list[str]
    directory: Path = PROJECT_DIRECTORY
    # The cores that the job needs. With 0, it runs at the lowest priority and uses idle time only.
    core_count: int = 0
    # Whether it opens ports, and so gets its own namespaces if possible.
    is_isolated: bool = False

    def get_log_file(self) -> Path:
        return LOG_DIRECTORY / (re.sub(r"[^\w.-]+", "_", self.name)[:200] + ".log")


@dataclass(frozen=True)
class Result:
    job: Job
    # None if the job passed.
    failure: str | None
    start_s: float
    end_s: float
    cpu_s: float

    @property
    def duration_s(self) -> float:
        return self.end_s - self.start_s
