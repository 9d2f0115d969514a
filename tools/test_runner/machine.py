"""The machine's capacity, its current load, and namespaces."""

import os
import subprocess
from dataclasses import dataclass
from pathlib import Path

MEMORY_BYTES_PER_CORE = 2 << 30
ISOLATION_SCRIPT = """
set -e
ip link set lo up
# Some tests need an address that is not loopback. This one is reserved for documentation.
ip address add 192.0.2.1/32 dev lo
# Jobs would share the names of `ip netns add`, and the files that JVMs name after their process ids.
for directory in /run/netns /tmp/hsperfdata_root; do
  mkdir -p $directory
  mount -t tmpfs -o mode=755 tmpfs $directory
done
"$@" || exit
"""
# The namespaces end with the command, and so does every process that it leaves behind.
ISOLATION_PREFIX = [
    *"unshare --net --ipc --pid --fork --mount-proc --kill-child bash -c".split(), ISOLATION_SCRIPT, "job"
]


def can_create_namespaces() -> bool:
    return subprocess.run([*ISOLATION_PREFIX, "true"], capture_output=True, check=False).returncode == 0


@dataclass(frozen=True)
class Capacity:
    core_count: int
    # No further job starts while the share of busy CPUs is above this.
    max_load: float


def detect_capacity() -> Capacity:
    """Counts the cores for which the machine also has the memory, and leaves slack for the tests' deadlines."""
    memory_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return Capacity(min(len(os.sched_getaffinity(0)), memory_bytes // MEMORY_BYTES_PER_CORE), max_load=0.7)


class LoadMeter:
    """Measures the share of this process's CPUs that work of normal priority, or the hypervisor, takes."""

    def __init__(self) -> None:
        self.cpu_names = {f"cpu{index}" for index in os.sched_getaffinity(0)}
        self.busy_ticks = 0
        self.total_ticks = 0

    def measure_load(self) -> float:
        """Returns the share since the previous call."""
        busy_ticks = total_ticks = 0
        for line in Path("/proc/stat").read_text().splitlines():
            name, *fields = line.split()
            if name in self.cpu_names:
                user, nice, system, idle, iowait, irq, softirq, steal = map(int, fields[:8])
                busy_ticks += user + system + irq + softirq + steal
                total_ticks += user + nice + system + idle + iowait + irq + softirq + steal
        load = (busy_ticks - self.busy_ticks) / max(1, total_ticks - self.total_ticks)
        self.busy_ticks, self.total_ticks = busy_ticks, total_ticks
        return load
