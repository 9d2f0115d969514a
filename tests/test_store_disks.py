"""Members of the built-in store that share a disk, or lack disk space."""

import contextlib
import functools
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
import redis
from harness import FENCECACHE, Cluster, expect_failure, wait_until
from harness.gateway import put_value
from harness.hosts import Host, enter_private_network

MIB = 1024 * 1024
DISK_BYTES = 768 * MIB
FREE_BYTES = 60 * MIB
ROW_COUNT = 100
RECOVERY_S = 30


@contextlib.contextmanager
def mount_disk(mount_point: Path) -> Iterator[Path]:
    mount_point.mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES},mode=700", "tmpfs", mount_point], check=True)
    try:
        yield mount_point
    finally:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


@expect_failure("members with different addresses do not compare their disks")
def test_store_refuses_two_containers_on_one_disk(directory: Path, cluster: Cluster) -> None:
    hosts = [Host(number, directory) for number in (1, 2, 3)]
    config_option = f"--config={directory}/config/fencecache.json"
    with enter_private_network(), contextlib.ExitStack() as cleanup:
        shared_disk, other_disk = (cleanup.enter_context(mount_disk(directory / name)) for name in ("shared", "other"))
        cluster.run_command(
            "init", f"--output={directory}/config", f"--hosts={','.join(host.address for host in hosts)}")
        for host, disk in zip(hosts, [shared_disk, shared_disk, other_disk], strict=True):
            host.power_on()
            cleanup.callback(host.power_off)
            host.start_process("member", [
                str(FENCECACHE), "node", config_option, f"--id=primary-{host.number}",
                f"--data-dir={disk}/host-{host.number}"])

        def has_exited_member() -> bool:
            return any(host.processes["member"].poll() is not None for host in hosts)

        def try_commit() -> bool:
            return cluster.run_command("put", "key", "value", config_option, check=False).returncode == 0

        wait_until(lambda: has_exited_member() or try_commit(), "a member's exit or a commit")

        assert has_exited_member()


@pytest.mark.slow
@expect_failure("a member deletes its files only while both others have disk space")
def test_store_commits_after_two_members_lose_space_for_snapshot(cluster: Cluster) -> None:
    """Each member would have enough space if a snapshot replaced its log, which has three versions of each row."""
    def try_put(row_id: int) -> bool:
        with contextlib.suppress(redis.ResponseError):
            return put_value(cluster.connect_gateway(), f"row:{row_id}", "x" * MIB) > 0
        return False

    with contextlib.ExitStack() as cleanup:
        disks = [cleanup.enter_context(mount_disk(cluster.directory / f"nodes/primary-{number}")) for number in (1, 2)]
        cleanup.callback(cluster.stop_nodes)
        cluster.start_with_settings(
            {"store_min_log": "1GiB"}, "--relays=1", "--caches=1", "--gateways=1", "--replicas=0")
        for row_id in [*range(ROW_COUNT)] * 3:
            wait_until(functools.partial(try_put, row_id), f"a commit of row_id={row_id}")

        for disk in disks:
            with (disk / "other").open("wb") as file:
                os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(disk).free - FREE_BYTES)
        time.sleep(RECOVERY_S)

        assert try_put(0), cluster.run_command("status", check=False).stdout
