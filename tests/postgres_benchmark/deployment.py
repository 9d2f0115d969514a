"""A server with cached tables and an uncached copy of one, and the tools that time both."""

import contextlib
import re
import statistics
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from harness import Cluster, Database, open_temporary_cluster

Sample = TypeVar("Sample")

ROW_COUNT = 100_000
TABLE_SQL = """
CREATE TABLE {name} (id bigint PRIMARY KEY, price int NOT NULL, body text{extra_columns});
INSERT INTO {name} SELECT id, 0, repeat('x', 1000) FROM generate_series(1, {row_count}) id
"""


@dataclass(frozen=True)
class Comparison:
    """One run of a measure. The ratio is product_value over reference_value."""

    name: str
    unit: str
    product_value: float
    reference_value: float


@dataclass(frozen=True)
class Deployment:
    """The tables item, dated_item and checked_item are cached, and plain_item is not."""

    database: Database
    cluster: Cluster
    duration_s: int

    def run_pgbench(self, script: str, *options: str) -> str:
        script_file = self.database.directory / "script.sql"
        script_file.write_text(script)
        return self.database.run_program(
            "pgbench", "--no-vacuum", "--protocol=prepared", f"--file={script_file}", f"--time={self.duration_s}",
            *options).stdout

    def measure_sql_rate(self, script: str, *options: str) -> float:
        """Returns the script's runs per second."""
        return float(re.findall(r"tps = ([0-9.]+)", self.run_pgbench(script, *options))[0])

    def measure_sql_latency(self, script: str) -> float:
        """Returns the script's median duration in milliseconds."""
        self.run_pgbench(script, "--log", "--log-prefix=latency")
        (log_file,) = self.database.directory.glob("latency.*")
        durations_us = [int(line.split()[2]) for line in log_file.read_text().splitlines()]
        log_file.unlink()
        return statistics.median(durations_us) / 1000

    def collect_samples(self, run_operation: Callable[[], Sample]) -> list[Sample]:
        """Repeats run_operation for duration_s, and returns its results."""
        end_time = time.monotonic() + self.duration_s
        samples = []
        while time.monotonic() < end_time:
            samples.append(run_operation())
        return samples


@contextlib.contextmanager
def open_deployment(duration_s: int, table_count: int = 0) -> Iterator[Deployment]:
    """Starts a server and a cluster. table_count further cached tables are empty."""
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fencecache-")))
        directory.chmod(0o755)
        database = Database(directory / "postgres")
        database.run_program("initdb", "--auth=trust", "--encoding=UTF8", "--no-sync")
        with (database.directory / "postgresql.conf").open("a") as settings_file:
            settings_file.write("shared_buffers = 1GB\nmax_wal_size = 8GB\nmax_locks_per_transaction = 256\n")
        database.start_server()
        stack.callback(database.stop_server)
        columns_by_table = {
            "item": "", "plain_item": "", "dated_item": ", created_at timestamptz DEFAULT now()",
            "checked_item": ", created_at timestamptz DEFAULT now() CHECK (created_at <= now())"}
        for name, extra_columns in columns_by_table.items():
            database.run_sql(TABLE_SQL.format(name=name, extra_columns=extra_columns, row_count=ROW_COUNT))
        other_names = [f"other_{index}" for index in range(table_count)]
        for name in other_names:
            database.run_sql(TABLE_SQL.format(name=name, extra_columns="", row_count=0))
        database.run_sql("VACUUM ANALYZE")
        cluster = stack.enter_context(open_temporary_cluster())
        cluster.run_command(
            "postgres", "install", "--url", database.url,
            *(f"--table={name}" for name in ["item", "dated_item", "checked_item", *other_names]))
        cluster.start_nodes("--postgres-url", database.url)
        yield Deployment(database, cluster, duration_s)
