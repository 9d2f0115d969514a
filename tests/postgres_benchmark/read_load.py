"""An open-loop load of reads from the Java client, and the processes that it runs against."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from harness import FENCECACHE, Cluster, Database, open_temporary_cluster, wait_until
from harness.database import find_program_directory

# The ids of item are the unwritten rows and then the written ones. Those of product follow them.
HIT_ROW_COUNT = 50_000
WRITTEN_ROW_COUNT = 100_000
FIRST_MISS_ID = HIT_ROW_COUNT + WRITTEN_ROW_COUNT
END_ID = FIRST_MISS_ID + 3_000_000
UNLIMITED = 10**9
SCHEMA_SQL = f"""
CREATE TABLE item (id bigint PRIMARY KEY, square bigint, price int, body text) WITH (fillfactor = 70);
INSERT INTO item SELECT id, id * id, 0, repeat('x', 1000) FROM generate_series(0::bigint, {FIRST_MISS_ID - 1}) id;
CREATE TABLE product (id bigint PRIMARY KEY, square bigint, price int);
INSERT INTO product SELECT id, id * id, 0 FROM generate_series({FIRST_MISS_ID}::bigint, {END_ID - 1}) id
"""
WRITE_SQL = f"""
\\set id random({HIT_ROW_COUNT // 5}, {FIRST_MISS_ID // 5 - 1}) * 5
UPDATE item SET price = price + 1 WHERE id BETWEEN :id AND :id + 4;
"""
LAUNCH_SCRIPT = """
project_directory=$PWD
source scripts/lib/java.sh && source scripts/lib/build.sh && select_java && select_build &&
exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -Xms2g -Xmx2g \
  -cp "$build_directory/lib/*" tests/programs/ReadLoad.java "$@"
"""


class ReadLoad:
    """Controls programs/ReadLoad.java, and keeps the counts of the phases that it has reported."""

    def __init__(self, process: "subprocess.Popen[str]") -> None:
        self.process = process
        self.unreported_names: list[str] = []
        self.counts_by_phase: dict[str, Counter[str]] = {}

    def send_line(self, *words: object) -> None:
        print(*words, file=self.process.stdin, flush=True)

    def read_line(self) -> str:
        if not self.process.stdout or not (line := self.process.stdout.readline()):
            raise RuntimeError(f"the load generator ended with exit_code={self.process.wait()}")
        return line

    def run_phase(self, name: str, duration_s: float, hit_rate: float = 0, written_rate: float = 0,
                  miss_rate: float = 0, max_pending_miss_count: int = UNLIMITED) -> None:
        """The rates are keys per second, and stay in effect until the next call of any method."""
        self.send_line("start", name, int(hit_rate), int(written_rate), int(miss_rate), max_pending_miss_count)
        self.unreported_names.append(name)
        time.sleep(duration_s)

    def collect_counts(self) -> dict[str, Counter[str]]:
        """Stops the load. A read counts for the phase in which it started."""
        self.send_line("start", "idle", 0, 0, 0, 0)
        for name in self.unreported_names:
            self.send_line("report", name)
            counts = self.counts_by_phase[name] = Counter(json.loads(self.read_line()))
            print(f"phase={name}", *(
                f"{key[:-3]}_mean_ms={count / counts[key[:-3]] / 1000:.0f}" if key.endswith("_us") else f"{key}={count}"
                for key, count in counts.items()), flush=True)
        self.unreported_names.clear()
        return self.counts_by_phase

    def fill_cache(self) -> None:
        """Reads the unwritten rows until one pass over them has no failure."""
        def run_pass() -> bool:
            self.run_phase("fill", HIT_ROW_COUNT / 10_000 + 0.5, hit_rate=10_000)
            counts = self.collect_counts()["fill"]
            return counts["hit_answered"] >= HIT_ROW_COUNT and not counts["hit_failed"]

        wait_until(run_pass, "a full cache", timeout_s=60)

    def count_wrong_answers(self) -> int:
        return sum(counts[f"{kind}_wrong"]
                   for counts in self.counts_by_phase.values() for kind in ["hit", "written", "miss"])


@dataclass(frozen=True)
class Testbed:
    """A primary with the cached tables item and product. Leaving `stack` stops everything."""

    stack: contextlib.ExitStack
    directory: Path
    primary: Database
    cluster: Cluster

    def start_standby(self) -> Database:
        standby = Database(self.directory / "standby")
        self.primary.run_program(
            "pg_basebackup", "--pgdata", standby.directory, "--write-recovery-conf", "--checkpoint=fast", "--no-sync")
        standby.start_server()
        self.stack.callback(standby.run_program, "pg_ctl", "stop", "--mode=immediate", check=False)
        return standby

    def start_load(self, *cluster_options: str, miss_prefix: str = "product:") -> ReadLoad:
        """Starts the cluster and the load generator."""
        self.cluster.run_command("up", "--postgres-url", self.primary.url, "--relays=2", "--caches=2", *cluster_options)
        seeds = ",".join(f"{node['host']}:{node['port']}" for node in self.cluster.list_nodes("cache"))
        first_ids = map(str, [0, HIT_ROW_COUNT, FIRST_MISS_ID, END_ID])
        process = self.stack.enter_context(subprocess.Popen(
            ["bash", "-c", LAUNCH_SCRIPT, "java", seeds, miss_prefix, *first_ids], cwd=FENCECACHE.parent, text=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True))
        self.stack.callback(process.kill)
        load = ReadLoad(process)
        load.send_line(self.cluster.read_credential("commit"))
        load.read_line()
        return load

    def start_writers(self, duration_s: int, *options: str) -> "subprocess.Popen[str]":
        """Runs pgbench, whose transactions each update five written rows."""
        script_file = self.directory / "write.sql"
        script_file.write_text(WRITE_SQL)
        process = self.stack.enter_context(subprocess.Popen(
            [find_program_directory() / "pgbench", "--no-vacuum", "--protocol=prepared", f"--file={script_file}",
             f"--time={duration_s}", "--jobs=2", *options, self.primary.url.removeprefix("jdbc:")],
            text=True, stdout=subprocess.PIPE, start_new_session=True))
        self.stack.callback(process.kill)
        return process

    def restrict_primary(self, cpus: list[int]) -> None:
        """Moves the primary and its origin, which share a host in production, to `cpus`."""
        for process_id in [*list_server_processes(self.primary), self.cluster.read_nodes()["primary-1"]["pid"]]:
            for task in Path(f"/proc/{process_id}/task").glob("*"):
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(task.name), cpus)


def list_server_processes(database: Database) -> list[int]:
    """The postmaster is first."""
    postmaster_id = (database.directory / "postmaster.pid").read_text().split()[0]
    child_ids = Path(f"/proc/{postmaster_id}/task/{postmaster_id}/children").read_text().split()
    return [int(process_id) for process_id in [postmaster_id, *child_ids]]


@contextlib.contextmanager
def open_testbed() -> Iterator[Testbed]:
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fencecache-")))
        directory.chmod(0o755)
        primary = Database(directory / "primary")
        primary.run_program("initdb", "--auth=trust", "--encoding=UTF8", "--no-sync")
        with (primary.directory / "postgresql.conf").open("a") as settings_file:
            settings_file.write("shared_buffers = 1GB\nmax_wal_size = 8GB\nmax_connections = 500\n")
        primary.start_server()
        stack.callback(primary.stop_server)
        primary.run_sql(SCHEMA_SQL)
        primary.run_sql("VACUUM ANALYZE")
        cluster = stack.enter_context(open_temporary_cluster())
        cluster.run_command(
            "postgres", "install", "--url", primary.url, "--table=item", "--table=product", "--failover=fenced")
        yield Testbed(stack, directory, primary, cluster)
