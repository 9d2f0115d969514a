"""Restores of PostgreSQL under load. Each loses the commits of at least LOSS_DURATION_S."""

import subprocess
import time
from collections.abc import Callable

from .postgres import APPLY_DELAYS, Postgres
from .record import HistoryChange

LOSS_DURATION_S = 3
DUMP_FILE = "shop.dump"


def restore_base_backup(postgres: Postgres) -> HistoryChange:
    backup_times = take_backup(lambda: postgres.take_base_backup("restored"))
    return replace_primary(postgres, backup_times)


def restore_dump_on_new_server(postgres: Postgres) -> HistoryChange:
    backup_times = take_dump(postgres)
    postgres.create_server("restored")
    postgres.run_program("pg_restore", "-1", "-d", postgres.format_libpq_url("restored"), DUMP_FILE)
    postgres.stop_server("restored", "fast")
    return replace_primary(postgres, backup_times)


def restore_dump_in_place(postgres: Postgres) -> HistoryChange:
    """Replaces every table in one transaction, while the origins keep their connections."""
    backup_times = take_dump(postgres)
    url = postgres.format_libpq_url("primary")
    for _ in range(20):
        start = time.monotonic()
        try:
            postgres.run_program("pg_restore", "--clean", "-1", "-d", url, DUMP_FILE)
        except subprocess.CalledProcessError:
            # A deadlock with a writer rolls the restore back.
            continue
        return HistoryChange(start, time.monotonic(), *backup_times)
    raise RuntimeError(f"every attempt to restore file={DUMP_FILE} failed")


def rebuild_standbys(postgres: Postgres) -> None:
    for name in APPLY_DELAYS:
        postgres.delete_server(name)
        postgres.create_standby(name)


def take_backup(copy_data: Callable[[], None]) -> tuple[float, float]:
    """Returns `retained_before` and `lost_after` for a restore of the backup."""
    retained_before = time.monotonic()
    copy_data()
    lost_after = time.monotonic()
    time.sleep(LOSS_DURATION_S)
    return retained_before, lost_after


def take_dump(postgres: Postgres) -> tuple[float, float]:
    url = postgres.format_libpq_url("primary")
    return take_backup(lambda: postgres.run_program("pg_dump", "-Fc", "-f", DUMP_FILE, url))


def replace_primary(postgres: Postgres, backup_times: tuple[float, float]) -> HistoryChange:
    """Starts the restored server at the primary's address. The standbys keep the lost commits."""
    postgres.delete_server("primary")
    stopped_at = time.monotonic()
    (postgres.directory / "restored").rename(postgres.directory / "primary")
    postgres.start_server("primary")
    return HistoryChange(stopped_at, stopped_at, *backup_times)
