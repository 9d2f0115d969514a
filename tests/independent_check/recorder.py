"""Runs the actors against a new cluster through the fault phases."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from harness import wait_until
from harness.hosts import enter_private_network

from .actors import ALL_ENDPOINTS, ALL_KEYS, ClientActor, Endpoint, create_actors, list_endpoints
from .cluster import DRIVERS, Cluster
from .faults import FaultInjector, Phases
from .patroni import PatroniPostgres
from .postgres import Postgres
from .record import Call, Interval, Record, save_record
from .users import create_user_actors

RECOVERY_TIMEOUT_S = 60


def record_run(
    cluster: Cluster,
    part: str,
    phase_names: list[str] | None,
    list_added_phases: Callable[[Record, Postgres | None], Phases] = lambda *_: {},
    shard: tuple[int, int] = (1, 1),
) -> Record:
    """With `shard` = (i, n), it runs every n-th phase from the i-th."""
    record = Record()
    with ExitStack() as stack:
        stack.callback(save_record, record, cluster.directory / "record.json")
        postgres, options = None, []
        if part == "patroni":
            stack.enter_context(enter_private_network())
        if part != "store":
            postgres = PatroniPostgres(cluster.directory) if part == "patroni" else Postgres()
            stack.callback(postgres.stop_servers)
            options = postgres.start_servers(cluster)
            cluster.uses_postgres = True
        stack.callback(cluster.stop_processes)
        cluster.start_nodes(*options)
        for driver in DRIVERS:
            cluster.start_driver(driver)
        if cluster.has_applications:
            cluster.start_hosts(postgres.format_primary_url() if postgres else None)
        injector = FaultInjector(cluster, record)
        if isinstance(postgres, PatroniPostgres):
            phases = injector.list_patroni_phases(postgres)
        elif postgres and part == "promotion":
            phases = injector.list_promotion_phases(postgres)
        elif postgres and part == "restores":
            phases = injector.list_restore_phases(postgres)
        else:
            phases = injector.list_phases(postgres) | list_added_phases(record, postgres)
        if unknown_names := set(phase_names or []) - set(phases):
            raise RuntimeError(f"phases={unknown_names} are not among {list(phases)}")

        actors = create_actors(record, cluster, postgres)
        if cluster.has_applications:
            actors += create_user_actors(record, cluster, postgres)
        stopped = threading.Event()
        with ThreadPoolExecutor(len(actors)) as executor:
            futures = [executor.submit(actor.run_steps, stopped) for actor in actors]
            try:
                for name in list(phase_names or phases)[shard[0] - 1::shard[1]]:
                    if not any(future.done() for future in futures):
                        if postgres:
                            cluster.configure_fallback(postgres.format_primary_url())
                        run_phase(record, name, phases[name], list_endpoints(cluster))
            finally:
                stopped.set()
                for future in futures:
                    future.result()
        read_final_state(record, cluster)
        check_nodes(cluster)
    return record


def run_phase(record: Record, name: str, inject_faults: Callable[[], object], endpoints: list[Endpoint]) -> None:
    """Ends once every endpoint reads and commits again, because refusing all calls is also safe."""
    print(f"phase={name}", flush=True)
    start = time.monotonic()
    inject_faults()
    first_index = len(record.calls)

    def list_failing_endpoints() -> set[Endpoint]:
        calls = [call for call in record.calls[first_index:] if call.end and not call.error]
        readers = {(call.interface, call.process) for call in calls if call.keys}
        writers = {(call.interface, call.process) for call in calls if call.writes}
        return set(endpoints) - (readers & writers)

    try:
        wait_until(lambda: not list_failing_endpoints(), f"recovery from phase={name}", RECOVERY_TIMEOUT_S)
    except RuntimeError as error:
        raise RuntimeError(f"endpoints={list_failing_endpoints()} did not read and commit") from error
    record.phases.append(Interval(name, start, time.monotonic()))


def read_final_state(record: Record, cluster: Cluster) -> None:
    """Reads every key from the primary, which exposes a lost last write."""
    actor = ClientActor("FinalReader", record, cluster, ALL_ENDPOINTS[:1])
    unread_keys = set(ALL_KEYS)

    def read_all_keys() -> bool:
        call = Call(keys=sorted(unread_keys), primary=True)
        actor.execute_calls(actor.select_connection(), [call])
        unread_keys.difference_update(answer.key for answer in call.answers)
        return not unread_keys

    wait_until(read_all_keys, "the final read", RECOVERY_TIMEOUT_S)


def check_nodes(cluster: Cluster) -> None:
    """Fails if a node has died, exceeded the database's capacity or had an internal error."""
    for node_id in cluster.nodes:
        for metric in ("over_capacity_reads_total", "internal_errors_total"):
            if value := cluster.read_metric(node_id, metric):
                raise RuntimeError(f"node={node_id} has {metric}={value}")
