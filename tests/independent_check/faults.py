"""The fault phases. Each injects its faults, holds them, and repairs the cluster."""

import dataclasses
import random
import shutil
import signal
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial

from . import postgres_restores
from harness import wait_until

from .cluster import BUSY_GATEWAY, DRIVERS, GATEWAYS, ZONES, Cluster, find_zone
from .patroni import PatroniPostgres
from .postgres import Postgres
from .record import FALLBACK_INTERFACES, Call, HistoryChange, Interval, Record

# Longer than the staleness bound, so that a source which ignored the bound would exceed it.
FAULT_DURATION_S = 7
# How long the outbox and tombstones are kept.
RETENTION_S = 75
READERS = DRIVERS + GATEWAYS
# No actor reads these, and they outnumber the cached copies of all other keys.
IDLE_KEYS = [f"product:{index}" for index in range(10_000, 14_000)]

Phases = dict[str, Callable[[], object]]


class FaultInjector:
    def __init__(self, cluster: Cluster, record: Record) -> None:
        self.cluster = cluster
        self.record = record
        self.members = cluster.list_nodes("primary_group")
        self.replicas = cluster.list_nodes("replica")
        self.origins = self.members + self.replicas
        self.relays = cluster.list_nodes("relay")
        self.caches = cluster.list_nodes("cache")
        self.servers = self.origins + self.relays + self.caches
        self.hosts = list(cluster.hosts)

    def list_phases(self, postgres: Postgres | None) -> Phases:
        find_primary = self.cluster.find_primary
        phases: Phases = {
            "no_fault": self.wait_for_busy_clients,
            "kill_each_role": lambda: self.kill_processes(self.choose_one_per_role()),
            "pause_each_role": lambda: self.pause_processes(self.choose_one_per_role()),
            "pause_relays": lambda: self.pause_processes(self.relays),
            "pause_primary": lambda: self.pause_processes([find_primary()]),
            "kill_primary": lambda: self.kill_processes([find_primary()]),
            "isolate_primary": lambda: self.isolate_processes(
                [find_primary(), "relay-1", "cache-1", "gateway-1", "client-1"]
            ),
            "isolate_readers": self.isolate_readers_and_step_clocks,
            "cut_invalidations": self.cut_invalidations,
            "separate_gateways": lambda: self.separate_gateway(["gateway-1", "gateway-3"]),
            "separate_two_gateways": lambda: self.separate_gateway(["gateway-1"]),
            "cut_feed": self.cut_feed,
            "backlog_and_lag": self.restart_caches_during_backlog,
            "random_links": self.disturb_random_links,
            "change_members": self.change_members,
            "pause_beyond_retention": self.pause_beyond_retention,
            "rolling_restart": lambda: self.cluster.run_command("restart"),
        }
        if self.cluster.has_zones:
            phases |= {
                "lose_zones": lambda: self.disturb_each_zone(self.lose_hosts),
                "isolate_zones": lambda: self.disturb_each_zone(self.isolate_processes),
                "drain_zones": self.drain_zones,
            }
        if self.hosts:
            phases["replace_host_gateways"] = self.replace_host_gateways
            phases["isolate_each_host"] = self.isolate_each_host
        if postgres is None:
            return {
                "install_snapshot": self.install_snapshot,
                "replace_members": self.replace_members,
                **phases,
                "wipe_primary": lambda: self.kill_processes([find_primary()], wipe=True),
                "kill_successor": self.kill_successor_of_paused_primary,
                "restore_old_disk": self.restore_old_disk,
                "kill_primary_group": self.kill_primary_group,
                "restore_backup": lambda: self.change_history(self.restore_backup),
                "copy_files_back": lambda: self.change_history(self.copy_files_back),
            }
        if self.hosts:
            phases["kill_cluster"] = partial(self.kill_cluster, postgres)
        return phases | self.list_postgres_phases(postgres)

    def list_postgres_phases(self, postgres: Postgres) -> Phases:
        return {
            "crash_standby": lambda: postgres.restart_server("standby", "immediate"),
            "lose_standby": lambda: self.lose_standby(postgres),
            "restart_postgres": lambda: postgres.restart_server("primary", "fast"),
            "crash_postgres": lambda: self.crash_postgres(postgres),
            "promote_standby": lambda: self.promote_standby(postgres),
            "bulk_write": lambda: self.write_in_bulk(postgres),
            "disable_trigger": lambda: self.disable_trigger(postgres),
            "rewrite_table": lambda: self.rewrite_table(postgres),
        }

    def list_promotion_phases(self, postgres: Postgres) -> Phases:
        """These need a cluster of their own, whose standby has not been promoted yet."""
        return {
            "no_fault": lambda: time.sleep(3),
            "promote_and_stop": lambda: self.promote_and_stop_standby(postgres),
        }

    def list_restore_phases(self, postgres: Postgres) -> Phases:
        """These also need a primary that has not been replaced by its standby."""

        def replace_primary(restore: Callable[[Postgres], HistoryChange]) -> None:
            self.change_history(partial(restore, postgres))
            postgres_restores.rebuild_standbys(postgres)
            time.sleep(FAULT_DURATION_S)

        return {
            "no_fault": self.wait_for_busy_clients,
            "restore_base_backup": lambda: replace_primary(postgres_restores.restore_base_backup),
            "restore_dump": lambda: replace_primary(postgres_restores.restore_dump_on_new_server),
            "restore_dump_in_place": lambda: self.change_history(
                partial(postgres_restores.restore_dump_in_place, postgres)
            ),
        }

    def list_patroni_phases(self, postgres: PatroniPostgres) -> Phases:
        def replace_leader(inject_fault: Callable[[], object], repair: Callable[[], object] = lambda: None) -> None:
            self.change_history(partial(postgres.replace_leader, inject_fault))
            repair()
            postgres.wait_for_standbys()

        def disconnect_leader() -> None:
            host = postgres.get_leader_host()
            replace_leader(host.disconnect, host.reconnect)

        def lose_leader_and_zone() -> None:
            """The leader's host and the nodes of its zone go silent together."""
            host = postgres.get_leader_host()
            processes = self.list_zone_processes(ZONES[host.number - 1])
            with self.keep_paused(processes):
                self.change_history(partial(postgres.replace_leader, host.power_off))
                for process in processes:
                    self.cluster.send_signal(process, signal.SIGKILL)
            postgres.restart_host(host)
            self.restart_processes(processes)
            postgres.wait_for_standbys()

        def lose_synchronous_standby() -> None:
            host = postgres.patroni.wait_for_synchronous_standby()
            host.power_off()
            time.sleep(FAULT_DURATION_S)
            postgres.restart_host(host)
            postgres.wait_for_standbys()

        return {
            "no_fault": self.wait_for_busy_clients,
            "switch_leader": lambda: replace_leader(postgres.patroni.switch_leader),
            "lose_synchronous_standby": lose_synchronous_standby,
            "lose_leader_and_zone": lose_leader_and_zone,
            "disconnect_leader": disconnect_leader,
        }

    def replace_host_gateways(self) -> None:
        """The caches lag, so a successor that forgot its host's session would return older rows."""
        hosts = self.cluster.hosts.values()
        for signal_number in (signal.SIGTERM, signal.SIGKILL):
            for host in hosts:
                host.start_gateway()
            for host in hosts:
                host.wait_for_successor()
            with self.inject_faults(self.create_invalidation_faults()):
                time.sleep(2)
                for host in hosts:
                    host.stop_predecessor(signal_number)
                time.sleep(3)

    def isolate_each_host(self) -> None:
        """For less than the staleness bound, one host has only stale caches, while its users also visit the other."""
        for host in self.hosts * 6:
            with self.inject_faults(self.create_partition([host, "cache-1", "cache-2"])):
                time.sleep(1.5)
            time.sleep(1.5)

    def wait_for_busy_clients(self) -> None:
        """Fails unless the load reaches the mechanisms that only a busy client uses."""
        time.sleep(3)
        self.wait_for_metric([BUSY_GATEWAY], "near_cache_pushed_entries_total")

    def wait_for_metric(self, node_ids: list[str], name: str) -> None:
        wait_until(
            lambda: any(self.cluster.read_metric(node_id, name) for node_id in node_ids),
            f"metric={name}",
        )

    def choose_one_per_role(self) -> list[str]:
        roles = [self.replicas, self.relays, self.caches, GATEWAYS, DRIVERS]
        return [random.choice(processes) for processes in [*roles, self.hosts] if processes]

    @contextmanager
    def inject_faults(self, faults: dict[str, dict[str, object]]) -> Iterator[None]:
        for node_id, node_faults in faults.items():
            self.cluster.set_faults(node_id, **node_faults)
        yield
        for node_id in faults:
            self.cluster.set_faults(node_id)

    def kill_processes(self, processes: list[str], wipe: bool = False) -> None:
        for process in processes:
            self.cluster.send_signal(process, signal.SIGKILL)
        time.sleep(2)
        if wipe:
            for node_id in processes:
                shutil.rmtree(self.cluster.data_directory / "nodes" / node_id)
        self.restart_processes(processes)

    def restart_processes(self, processes: list[str]) -> None:
        self.cluster.run_command("start", *(process for process in processes if process in self.cluster.nodes))
        hosts = [host for name, host in self.cluster.hosts.items() if name in processes]
        for host in hosts:
            host.start_processes()
        for driver in set(processes) & set(DRIVERS):
            self.cluster.start_driver(driver)
        for host in hosts:
            host.wait_until_serving()

    def pause_processes(self, processes: list[str], duration_s: float = FAULT_DURATION_S) -> None:
        with self.keep_paused(processes):
            time.sleep(duration_s)

    @contextmanager
    def keep_paused(self, processes: list[str]) -> Iterator[None]:
        start = time.monotonic()
        try:
            for process in processes:
                self.cluster.send_signal(process, signal.SIGSTOP)
            yield
        finally:
            for process in processes:
                with suppress(ProcessLookupError):
                    self.cluster.send_signal(process, signal.SIGCONT)
                self.record.pauses.append(Interval(process, start, time.monotonic()))

    def disturb_each_zone(self, inject_fault: Callable[[list[str]], None]) -> None:
        for zone in ZONES:
            inject_fault(self.list_zone_processes(zone))
            time.sleep(3)

    def list_zone_processes(self, zone: str) -> list[str]:
        return [process for process in self.servers + READERS + self.hosts if find_zone(process) == zone]

    def lose_hosts(self, processes: list[str]) -> None:
        """The processes go silent without a connection reset, and then start anew."""
        start = time.monotonic()
        for process in processes:
            self.cluster.send_signal(process, signal.SIGSTOP)
        time.sleep(FAULT_DURATION_S)
        self.record.pauses.extend(Interval(process, start, time.monotonic()) for process in processes)
        self.kill_processes(processes)

    def drain_zones(self) -> None:
        for zone in ZONES:
            for action in ("drain", "enable"):
                self.cluster.run_command("member", action, f"--zone={zone}")

    def list_zone_options(self, node_id: str) -> list[str]:
        return [f"--zone={find_zone(node_id)}"] if self.cluster.has_zones else []

    def pause_beyond_retention(self) -> None:
        self.pause_processes(self.choose_one_per_role(), RETENTION_S + 10)

    @contextmanager
    def require_kept_caches(self) -> Iterator[None]:
        """Fails if the cache nodes lose IDLE_KEYS, which are cached first."""
        connection = self.cluster.open_connection("java", DRIVERS[-1])

        def cache_keys(keys: list[str]) -> bool:
            call = Call(keys=keys)
            connection.execute_calls([call])
            return not call.error

        for index in range(0, len(IDLE_KEYS), 100):
            wait_until(partial(cache_keys, IDLE_KEYS[index:index + 100]), "reads of IDLE_KEYS")
        connection.close()
        time.sleep(1)
        yield
        entry_count = sum(self.cluster.read_metric(node, "entries") for node in self.caches)
        if entry_count < len(IDLE_KEYS):
            raise RuntimeError(f"entry_count={entry_count} must be at least {len(IDLE_KEYS)}")

    def kill_primary_group(self) -> None:
        with self.require_kept_caches():
            self.kill_processes(self.members)
            time.sleep(FAULT_DURATION_S)

    def kill_cluster(self, postgres: Postgres) -> None:
        """Plain SQL writes continue, and the fallback must answer before and after a restart of PostgreSQL."""
        node_ids = list(self.cluster.nodes)
        for node_id in node_ids:
            self.cluster.send_signal(node_id, signal.SIGKILL)
        start = time.monotonic()
        time.sleep(2 * FAULT_DURATION_S)
        self.wait_for_fallback_reads()
        postgres.restart_server(postgres.primary, "fast")
        self.wait_for_fallback_reads()
        self.record.outages.append(Interval("kill_cluster", start, time.monotonic()))
        self.restart_processes(node_ids)
        time.sleep(FAULT_DURATION_S)

    def wait_for_fallback_reads(self) -> None:
        endpoints = {(interface, host) for interface in FALLBACK_INTERFACES for host in self.hosts}
        first_index = len(self.record.calls)
        wait_until(
            lambda: endpoints <= {(call.interface, call.process) for call in self.record.calls[first_index:]
                                  if call.answers},
            f"a fallback read through each of endpoints={endpoints}",
        )

    def crash_postgres(self, postgres: Postgres) -> None:
        """A crash loses no commit, so the checker is not told of the new history."""
        with self.require_kept_caches():
            postgres.restart_server(postgres.primary, "immediate")
            time.sleep(FAULT_DURATION_S + 3)

    def promote_standby(self, postgres: Postgres) -> None:
        def promote_and_confirm() -> HistoryChange:
            change = postgres.promote_standby()
            wait_until(
                lambda: not any(self.cluster.read_metric(node_id, "is_primary") for node_id in self.members),
                "the origins to see the promotion",
            )
            # The old primary may answer until now, since its successor accepts no write before the confirmation.
            change = dataclasses.replace(change, end=time.monotonic())
            postgres.confirm_standby()
            return change

        with self.require_kept_caches():
            self.change_history(promote_and_confirm)

    def restore_backup(self) -> HistoryChange:
        path = self.cluster.directory / "store.backup"
        retained_before = time.monotonic()
        self.cluster.run_command("backup", str(path))
        lost_after = time.monotonic()
        time.sleep(3)
        self.cluster.run_command("stop", *self.members)
        stopped_at = time.monotonic()
        for node_id in self.members:
            self.cluster.run_command("restore", str(path), "--id", node_id)
        self.cluster.run_command("up")
        path.unlink()
        return HistoryChange(stopped_at, stopped_at, retained_before, lost_after)

    def copy_files_back(self) -> HistoryChange:
        """Restores all members by hand, while one process of each other role is paused."""
        directories = [self.cluster.data_directory / "nodes" / node for node in self.members]
        self.cluster.run_command("stop", *self.members)
        copied_at = time.monotonic()
        for directory in directories:
            shutil.copytree(directory, directory.with_suffix(".backup"))
        self.cluster.run_command("start", *self.members)
        time.sleep(FAULT_DURATION_S)
        with self.keep_paused(self.choose_one_per_role()):
            self.cluster.run_command("stop", *self.members)
            stopped_at = time.monotonic()
            for directory in directories:
                shutil.rmtree(directory)
                directory.with_suffix(".backup").rename(directory)
            self.cluster.run_command("start", *self.members)
        return HistoryChange(stopped_at, stopped_at, copied_at, copied_at)

    def kill_successor_of_paused_primary(self) -> None:
        """The next election needs the vote of a member that has just learned that it is deposed."""
        paused_id = self.cluster.find_primary()
        self.pause_processes([paused_id])
        self.kill_processes([self.cluster.find_primary(excluded_id=paused_id)])

    def restore_old_disk(self) -> None:
        """Restarts the primary from a copy of its files that lacks the last 3 s of commits."""
        node_id = self.cluster.find_primary()
        directory = self.cluster.data_directory / "nodes" / node_id
        backup = shutil.copytree(directory, directory.with_suffix(".backup"))
        time.sleep(3)
        self.cluster.send_signal(node_id, signal.SIGKILL)
        time.sleep(2)
        shutil.rmtree(directory)
        backup.rename(directory)
        self.cluster.run_command("start", node_id)

    def install_snapshot(self) -> None:
        """Wipes the primary once no log is complete, while the members still share a host."""
        for node_id in self.members:
            self.wait_for_metric([node_id], "raft_snapshots_total")
        primary_id = self.cluster.find_primary()
        self.kill_processes([primary_id], wipe=True)
        self.wait_for_metric([primary_id], "raft_installed_snapshots_total")

    def replace_members(self) -> None:
        """Gives each member an address of its own. Only then do followers forward log entries."""
        for node_id, host in zip(self.members[1:], ["127.0.0.2", "127.0.0.3"], strict=True):
            self.cluster.run_command("member", "replace", node_id, "--host", host, *self.list_zone_options(node_id))
        self.wait_for_metric(self.members, "raft_forwarded_bytes_total")

    def change_members(self) -> None:
        """Moves slots to a new cache node, and then back to nodes that had given them up."""
        self.cluster.run_command("member", "add", "cache", *self.list_zone_options("cache-1"))
        (added,) = set(self.cluster.list_nodes("cache")) - set(self.caches)
        for action, node_id in [("drain", "cache-1"), ("enable", "cache-1"), ("remove", added)]:
            time.sleep(2)
            self.cluster.run_command("member", action, node_id)

    def create_partition(self, side: list[str]) -> dict[str, dict[str, object]]:
        """Of an application host, it separates only the gateway."""
        peer_ids = {process: process for process in self.servers + READERS}
        peer_ids |= {name: host.read_gateway_id() for name, host in self.cluster.hosts.items()}
        return {
            node_id: {"blocked_peer_ids": [peer_ids[peer] for peer in peer_ids if (peer in side) != (node_id in side)]}
            for node_id in self.cluster.nodes
        }

    def isolate_processes(self, side: list[str]) -> None:
        with self.inject_faults(self.create_partition(side)):
            time.sleep(FAULT_DURATION_S)

    def isolate_readers_and_step_clocks(self) -> None:
        """Leaves readers with only stale caches, and then sets their wall clocks back."""
        node_ids = ["gateway-1", "cache-1", "cache-2"]
        faults = self.create_partition(node_ids + DRIVERS + self.hosts[:1])
        with self.inject_faults(faults):
            time.sleep(2)
            for node_id in node_ids:
                self.cluster.set_faults(node_id, **faults[node_id], clock_offset_millis=-60_000)
            time.sleep(FAULT_DURATION_S - 2)

    def create_invalidation_faults(self) -> dict[str, dict[str, object]]:
        """Cache nodes get no stream, and only some writers' deletes, but still answer readers."""
        return {
            **{node_id: {"blocked_peer_ids": self.caches + self.relays} for node_id in self.origins},
            "gateway-2": {"blocked_peer_ids": self.caches},
        }

    def cut_invalidations(self) -> None:
        with self.inject_faults(self.create_invalidation_faults()):
            time.sleep(FAULT_DURATION_S + 3)

    def separate_gateway(self, blocked_gateways: list[str]) -> None:
        """In a backlog, gateway-2 reaches the database but no cache node or `blocked_gateways`."""
        faults: dict[str, dict[str, object]] = {
            **{node_id: {"outbox_records_per_second": 3} for node_id in self.origins},
            "gateway-2": {"blocked_peer_ids": self.caches + blocked_gateways},
        }
        with self.inject_faults(faults):
            time.sleep(FAULT_DURATION_S + 3)

    def cut_feed(self) -> None:
        """In a backlog, each cache node in turn loses its feed links to the other cache nodes."""
        with self.inject_faults({node: {"outbox_records_per_second": 3} for node in self.origins}):
            for node_id in self.caches:
                with self.inject_faults({node_id: {"blocked_peer_ids": self.caches}}):
                    time.sleep(random.choice([0.3, 1, 4]))

    def restart_caches_during_backlog(self) -> None:
        faults: dict[str, dict[str, object]] = {
            node_id: {"outbox_records_per_second": 3} for node_id in self.origins
        }
        for node_id in self.replicas:
            faults[node_id]["replica_lag_millis"] = 8000
        with self.inject_faults(faults):
            time.sleep(FAULT_DURATION_S)
            self.kill_processes(random.sample(self.caches, 2))
            time.sleep(3)

    def disturb_random_links(self) -> None:
        """Combines one-way partitions, delays and clock steps on every node."""
        for _ in range(2):
            faults: dict[str, dict[str, object]] = {
                node_id: {
                    "blocked_peer_ids": random.sample(self.servers + READERS, 3),
                    "send_delay_millis": random.choice([0, 0, 0, 20, 100, 1200]),
                    "clock_offset_millis": random.choice([0, -4000, 4000, -3_600_000, 3_600_000]),
                }
                for node_id in self.cluster.nodes
            }
            with self.inject_faults(faults):
                time.sleep(FAULT_DURATION_S)

    def write_in_bulk(self, postgres: Postgres) -> None:
        """Each plain SQL transaction is so large that its batch spans several positions."""
        postgres.bulk_row_count = 70_000
        time.sleep(2 * FAULT_DURATION_S)
        postgres.bulk_row_count = 0
        time.sleep(FAULT_DURATION_S)

    def disable_trigger(self, postgres: Postgres) -> None:
        """Plain SQL writes continue, and cause no invalidation."""
        self.record.versions_raised_at = min(self.record.versions_raised_at, time.monotonic())
        sql = "ALTER TABLE product DISABLE TRIGGER USER, ENABLE TRIGGER mirror_product"
        postgres.run_sql(postgres.primary, sql, "shop")
        time.sleep(FAULT_DURATION_S)
        postgres.install_triggers(self.cluster)
        time.sleep(3)

    def rewrite_table(self, postgres: Postgres) -> None:
        """A read whose snapshot precedes a rewrite would find the table empty."""
        self.record.versions_raised_at = min(self.record.versions_raised_at, time.monotonic())
        statements = ["VACUUM FULL product", "ALTER TABLE product ALTER id TYPE int USING id + 0"]
        for sql in statements * 2:
            postgres.run_sql(postgres.primary, sql, "shop")
            time.sleep(2)

    def lose_standby(self, postgres: Postgres) -> None:
        """Loses a standby's host. No operator acts, and reads and commits must go on."""
        self.cluster.send_signal("replica-2", signal.SIGKILL)
        postgres.stop_server("delayed_standby", "immediate")
        time.sleep(FAULT_DURATION_S)
        first_index = len(self.record.calls)
        wait_until(
            lambda: {bool(call.writes) for call in self.record.calls[first_index:]
                     if call.end and not call.error and call.interface != "sql"} == {True, False},
            "a read and a commit without the standby",
        )
        postgres.start_server("delayed_standby")
        self.cluster.run_command("start", "replica-2")

    def promote_and_stop_standby(self, postgres: Postgres) -> None:
        """No origin sees the promotion, so the old primary serves until the operator stops it."""
        retained_before, lost_after = postgres.disconnect_standby()
        with self.keep_paused(self.origins):
            postgres.run_sql("standby", "SELECT pg_promote()")
            postgres.stop_server("standby", "immediate")
        time.sleep(FAULT_DURATION_S + 3)
        # A new origin process has no memory of the standby's last answer.
        self.kill_processes(self.members)
        time.sleep(FAULT_DURATION_S)
        postgres.stop_server("primary", "immediate")
        stopped_at = time.monotonic()
        self.record.history_changes.append(
            HistoryChange(stopped_at, stopped_at, retained_before, lost_after, is_promotion=True))
        postgres.start_server("standby")
        postgres.primary = "standby"
        postgres.confirm_standby()
        time.sleep(FAULT_DURATION_S)

    def change_history(self, cause_change: Callable[[], HistoryChange]) -> None:
        self.record.history_changes.append(cause_change())
        time.sleep(FAULT_DURATION_S + 3)
