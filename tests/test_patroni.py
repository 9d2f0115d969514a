"""Faults of a Patroni cluster with --failover fenced. None needs an operator or breaks a promise."""

from collections.abc import Iterator
from pathlib import Path

import pytest
from failover.deployment import Deployment, start_deployment
from failover.history import Call, Operation
from harness import wait_until
from harness.hosts import Host

SQL_OPERATIONS = (Operation.CACHED_SQL, Operation.UNCACHED_SQL)
IN_BOTH_MODES = pytest.mark.parametrize("deployment", [True, False], ids=["strict", "not_strict"], indirect=True)


@pytest.fixture(name="deployment")
def create_deployment(request: pytest.FixtureRequest, directory: Path) -> Iterator[Deployment]:
    with start_deployment(directory, is_strict=getattr(request, "param", True)) as deployment:
        yield deployment


def find_asynchronous_standby(deployment: Deployment) -> Host:
    others = [deployment.patroni.wait_for_leader(), deployment.patroni.wait_for_synchronous_standby()]
    return next(host for host in deployment.listed_hosts if host not in others)


def list_errors(calls: list[Call], *operations: Operation) -> list[str]:
    return [call.error for call in calls if call.error and call.operation in operations]


def switch_leader(deployment: Deployment, event_name: str, standby_count: int) -> None:
    with deployment.record_event(event_name):
        deployment.patroni.switch_leader()
        deployment.patroni.wait_for_standbys(standby_count)
        deployment.wait_until_served()


def restart_host(deployment: Deployment, host: Host) -> list[Call]:
    with deployment.record_event("the host returns") as calls:
        deployment.restart_host(host)
        deployment.patroni.wait_for_standbys(3)
        deployment.wait_until_served()
    return calls


def test_serves_through_switchover_and_switchback_while_standby_hosts_are_lost(deployment: Deployment) -> None:
    with deployment.record_event("a listed and an unlisted standby vanish"):
        find_asynchronous_standby(deployment).power_off()
        deployment.unlisted_host.power_off()
        deployment.wait_until_served()
    switch_leader(deployment, "switchover with a standby down", standby_count=1)
    switch_leader(deployment, "switchback with a standby down", standby_count=1)

    assert deployment.list_violations() == []


@pytest.mark.slow
@IN_BOTH_MODES
@pytest.mark.parametrize("role", ["asynchronous", "synchronous", "unlisted"])
def test_no_read_or_sql_fails_while_standby_stops_vanishes_or_is_rebuilt(deployment: Deployment, role: str) -> None:
    patroni = deployment.patroni
    find_standby = {"asynchronous": lambda: find_asynchronous_standby(deployment),
                    "synchronous": patroni.wait_for_synchronous_standby,
                    "unlisted": lambda: deployment.unlisted_host}[role]

    with deployment.record_event(f"the {role} standby stops and starts") as stop_calls:
        standby = find_standby()
        patroni.stop_member(standby)
        deployment.wait_until_served()
        patroni.start_member(standby)
        patroni.wait_for_standbys(3)
    with deployment.record_event(f"the {role} standby is rebuilt") as rebuild_calls:
        patroni.reinitialize_member(find_standby())
        patroni.wait_for_standbys(3)
        deployment.wait_until_served()
    with deployment.record_event(f"the {role} standby vanishes") as loss_calls:
        standby = find_standby()
        standby.power_off()
        deployment.wait_until_served()
    calls = stop_calls + rebuild_calls + loss_calls + restart_host(deployment, standby)

    assert deployment.list_violations() == []
    # PostgreSQL's own commits wait until Patroni has chosen another synchronous standby.
    assert list_errors(calls, *([Operation.READ] if role == "synchronous" else Operation)) == []


@pytest.mark.slow
@IN_BOTH_MODES
def test_serves_through_switchovers(deployment: Deployment) -> None:
    switch_leader(deployment, "switchover", standby_count=3)
    switch_leader(deployment, "second switchover", standby_count=3)
    deployment.patroni.stop_member(find_asynchronous_standby(deployment))
    switch_leader(deployment, "switchover with a standby down", standby_count=2)
    switch_leader(deployment, "switchback with a standby down", standby_count=2)

    assert deployment.list_violations() == []


@pytest.mark.slow
@IN_BOTH_MODES
def test_serves_after_primary_host_is_lost_or_disconnected(deployment: Deployment) -> None:
    patroni = deployment.patroni
    with deployment.record_event("the primary's host is lost"):
        leader = patroni.wait_for_leader()
        leader.power_off()
        patroni.wait_for_standbys(2)
        deployment.wait_until_served()
    restart_host(deployment, leader)
    with deployment.record_event("the primary's host is disconnected"):
        leader = patroni.wait_for_leader()
        leader.disconnect()
        wait_until(lambda: patroni.find_leader() not in (None, leader), "another member leads")
        deployment.wait_until_served()
    with deployment.record_event("it is reconnected"):
        leader.reconnect()
        patroni.wait_for_standbys(3)
        deployment.wait_until_served()

    assert deployment.list_violations() == []


@pytest.mark.slow
def test_serves_after_primary_crashes_while_standby_host_is_lost(deployment: Deployment) -> None:
    find_asynchronous_standby(deployment).power_off()
    deployment.wait_until_served()
    with deployment.record_event("the primary crashes while a standby's host is down"):
        deployment.patroni.crash_postgres(deployment.patroni.wait_for_leader())
        deployment.patroni.wait_for_standbys(2)
        deployment.wait_until_served()

    assert deployment.list_violations() == []


@pytest.mark.slow
def test_sql_continues_after_failovers_while_no_node_runs(deployment: Deployment) -> None:
    for host in deployment.hosts:
        deployment.kill_nodes(host)
    with deployment.record_event("switchover while no node runs"):
        leader = deployment.patroni.switch_leader()
        deployment.patroni.wait_for_standbys(3)
        deployment.wait_until_served(SQL_OPERATIONS)
    with deployment.record_event("the primary's host is lost while no node runs"):
        leader.power_off()
        deployment.patroni.wait_for_standbys(2)
        deployment.wait_until_served(SQL_OPERATIONS)
    with deployment.record_event("the nodes start"):
        for host in deployment.hosts:
            if host.is_running:
                deployment.start_nodes(host)
        deployment.wait_until_served()

    assert deployment.list_violations() == []
