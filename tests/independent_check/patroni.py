"""Three PostgreSQL servers that Patroni manages, each on a host of its own."""

import shutil
import time
from collections.abc import Callable
from pathlib import Path

from harness import wait_until
from harness.hosts import Host
from harness.patroni import PatroniCluster

from .cluster import Cluster
from .postgres import TABLE_OPTIONS, Postgres
from .record import HistoryChange


class PatroniPostgres(Postgres):
    """A server's name is its host's address. It must be created inside harness.hosts.enter_private_network."""

    failover_mode = "fenced"

    def __init__(self, log_directory: Path) -> None:
        super().__init__()
        self.directory.chmod(0o755)
        self.hosts = [Host(number, log_directory) for number in range(1, 5)]
        self.patroni = PatroniCluster(self.directory, self.hosts[:3], self.hosts[3], is_strict=True)
        self.primary = self.hosts[0].address

    def format_libpq_url(self, server: str, role: str = "postgres") -> str:
        return f"postgresql://{role}@{server}/postgres?connect_timeout=3&tcp_user_timeout=3000&keepalives_idle=1"

    def format_url(self, server: str) -> str:
        return f"jdbc:postgresql://{server}/postgres?user=shop"

    def start_servers(self, cluster: Cluster) -> list[str]:
        for host in self.hosts:
            host.power_on()
        self.patroni.start_cluster()
        self.run_sql(self.primary, "CREATE ROLE shop LOGIN IN ROLE pg_read_all_stats")
        self.run_sql(self.primary, "ALTER DATABASE postgres OWNER TO shop")
        self.create_tables(cluster)
        self.install_triggers(cluster)
        replica_options = [f"--postgres-replica-url={self.format_url(host.address)}" for host in self.hosts[1:3]]
        return [f"--postgres-url={self.format_url(self.primary)}", *replica_options, *TABLE_OPTIONS]

    def stop_servers(self) -> None:
        for host in self.hosts:
            host.power_off()
        shutil.rmtree(self.directory)

    def get_leader_host(self) -> Host:
        return next(host for host in self.hosts if host.address == self.primary)

    def wait_for_standbys(self) -> None:
        self.patroni.wait_for_standbys(2)

    def restart_host(self, host: Host) -> None:
        host.power_on()
        self.patroni.start_member(host)

    def replace_leader(self, inject_fault: Callable[[], object]) -> HistoryChange:
        """Waits until Patroni has promoted the synchronous standby, which can lack only asynchronous commits."""
        standby = self.patroni.wait_for_synchronous_standby()
        retained_before = time.monotonic()
        lsn = self.run_sql(self.primary, "SELECT pg_current_wal_insert_lsn()")
        wait_until(lambda: self.run_sql(standby.address, f"SELECT pg_last_wal_receive_lsn() >= '{lsn}'") == "t",
                   f"the standby to receive lsn={lsn}")
        start = time.monotonic()
        inject_fault()
        wait_until(lambda: self.patroni.call_api(standby, "/primary"), "the standby's promotion")
        end = time.monotonic()
        self.primary = standby.address
        return HistoryChange(start, end, retained_before, lost_after=end, is_promotion=True)
