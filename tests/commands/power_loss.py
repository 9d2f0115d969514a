"""Checks that the built-in store keeps every acknowledged write when all of its disks lose power.

The cluster runs on a temporary ext4 image. In each round, that file system is shut down under a
write load without flushing, which discards whatever was not synced. Requires root, for the mount.
Usage: scripts/check-power-loss [ROUND_COUNT]
"""

import fcntl
import os
import random
import signal
import socket
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from itertools import repeat
from pathlib import Path

from harness import Cluster

EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
IMAGE_BYTES = 4 << 30
WRITER_COUNT = 32
KEYS_PER_WRITER = 200
# A short log makes snapshots and purges frequent.
SETTINGS = {"authentication": False, "store_min_log": "16MiB"}


@dataclass
class Writer:
    """Writes its own keys in turn. A write's sequence number determines its key and value."""

    index: int
    sequence: int = 0
    # The last acknowledged write of each key, and the later ones whose outcome is unknown.
    allowed_sequences: dict[bytes, list[int]] = field(default_factory=dict)

    def create_value(self, sequence: int) -> bytes:
        generator = random.Random(sequence * WRITER_COUNT + self.index)
        return generator.randbytes(generator.randint(8, 8000)).hex().encode()

    def write_until_failure(self, port: int) -> int:
        """Returns the number of acknowledged writes."""
        first_sequence = self.sequence + 1
        with socket.create_connection(("127.0.0.1", port), timeout=30) as connection:
            while True:
                self.sequence += 1
                key = b"row:%d:%d" % (self.index, self.sequence % KEYS_PER_WRITER)
                self.allowed_sequences.get(key, []).append(self.sequence)
                try:
                    connection.sendall(b"DB.PERMIT\r\n")
                    if not (reply := connection.recv(4096)).startswith(b"$"):
                        break
                    value = self.create_value(self.sequence)
                    connection.sendall(b"DB.PUT %s %s PERMIT %s\r\n" % (key, value, reply.split()[1]))
                    if not connection.recv(4096).startswith(b":"):
                        break
                except OSError:
                    break
                self.allowed_sequences[key] = [self.sequence]
        return self.sequence - first_sequence

    def count_lost_writes(self, port: int) -> int:
        lost_count = 0
        connection = socket.create_connection(("127.0.0.1", port), timeout=30)
        with connection, connection.makefile("rb") as replies:
            for key, sequences in self.allowed_sequences.items():
                connection.sendall(b"GET %s\r\n" % key)
                header = replies.readline()
                if not header.startswith(b"$"):
                    raise ConnectionError(f"key={key!r} has reply={header!r}")
                value = None if header == b"$-1\r\n" else replies.readline().rstrip()
                lost_count += value not in [self.create_value(sequence) for sequence in sequences]
        return lost_count


def discard_unsynced_data(mount_point: Path) -> None:
    if not mount_point.is_mount():
        raise OSError(f"mount_point={mount_point} must be the temporary file system")
    descriptor = os.open(mount_point, os.O_RDONLY)
    try:
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
    finally:
        os.close(descriptor)


def check_round(mount_point: Path, writers: list[Writer], duration_s: float) -> int:
    """Returns the writes lost in the previous round, and then cuts the power after `duration_s` of load."""
    cluster = Cluster(mount_point / "data")
    cluster.start_with_settings(SETTINGS, "--caches=1", "--replicas=1", "--gateways=1")
    nodes = cluster.read_nodes()
    port = nodes["gateway-1"]["resp_port"]
    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        try:
            lost_count = sum(executor.map(Writer.count_lost_writes, writers, repeat(port)))
            write_counts = executor.map(Writer.write_until_failure, writers, repeat(port))
            time.sleep(duration_s)
        finally:
            for node in nodes.values():
                os.kill(node["pid"], signal.SIGKILL)
        discard_unsynced_data(mount_point)
        print(f"lost_write_count={lost_count} new_write_count={sum(write_counts)}", flush=True)
    return lost_count


def unmount_image(mount_point: Path) -> None:
    """Waits for the killed processes to close their files."""
    deadline = time.monotonic() + 30
    while subprocess.call(["umount", mount_point], stderr=subprocess.DEVNULL):
        if time.monotonic() > deadline:
            raise TimeoutError(f"mount_point={mount_point} is still in use")
        time.sleep(0.2)


def check_rounds(round_count: int) -> bool:
    writers = [Writer(index) for index in range(WRITER_COUNT)]
    lost_count = 0
    with tempfile.TemporaryDirectory(prefix="fencecache-power-") as parent:
        image, mount_point = Path(parent, "image"), Path(parent, "mount")
        mount_point.mkdir()
        image.touch()
        os.truncate(image, IMAGE_BYTES)
        subprocess.check_call(["mkfs.ext4", "-q", image])
        # The last round only verifies.
        for duration_s in [*(random.uniform(2, 10) for _ in range(round_count)), 0]:
            subprocess.check_call(["mount", "-o", "loop", image, mount_point])
            try:
                lost_count += check_round(mount_point, writers, duration_s)
            except BaseException:
                Cluster(mount_point / "data").stop_nodes()
                raise
            finally:
                unmount_image(mount_point)
    return lost_count == 0 and all(writer.allowed_sequences for writer in writers)


if __name__ == "__main__":
    count_argument = sys.argv[1] if len(sys.argv) > 1 else "10"
    if len(sys.argv) > 2 or not count_argument.isdecimal() or os.geteuid() != 0:
        sys.exit(__doc__)
    sys.exit(0 if check_rounds(int(count_argument)) else 1)
