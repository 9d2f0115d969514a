"""One table of ways in which a user can see a commit that a failover then loses. Each must lead to an error."""

from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest
import redis
from harness import Cluster, Database, expect_failure, wait_until
from harness.shops import Browser, run_servers
from test_user_sessions import EDIT, FRAMEWORKS, IDLE_S, SCHEMA, Shop


@dataclass(frozen=True)
class Case:
    """The user edits, reads the edit at `read_path`, and requests `later_path` after the failover."""

    read_path: str
    frameworks: list[str]
    later_path: str = "/plain/read"
    needs_outage: bool = False


CASES = [
    Case("/plain/read", FRAMEWORKS),
    Case("/streamed/read", FRAMEWORKS),
    Case("/plain/read", ["django"], later_path="/plain/read-in-transaction"),
    Case("/plain/read-in-transaction", ["django"]),
    Case("/plain/read-with-fallback", ["django", "spring"], needs_outage=True),
    Case("/plain/read-with-fallback", ["django", "spring"], later_path="/plain/read-with-fallback", needs_outage=True),
]


class Failover:
    """Replaces the primary, at its address, with a standby that stopped replicating at the last `copy_primary`."""

    def __init__(self, directory: Path, database: Database, cluster: Cluster) -> None:
        self.directory = directory
        self.primary = database
        self.standbys: list[Database] = []
        self.cluster = cluster

    def copy_primary(self) -> None:
        standby = Database(self.directory / f"standby-{len(self.standbys)}", self.primary.port)
        self.primary.run_program("pg_basebackup", "--checkpoint=fast", "--no-sync", "--pgdata", standby.directory)
        (standby.directory / "standby.signal").touch()
        self.standbys.append(standby)

    def start_copy(self) -> None:
        self.primary.stop_server()
        # The fixture `database` stops whichever server has its directory.
        self.primary.directory = self.standbys[-1].directory
        self.primary.start_server()

    def promote_standby(self, restarts_cluster: bool = True) -> None:
        self.cluster.run_command("down")
        self.start_copy()
        self.primary.run_program("pg_ctl", "promote")
        if restarts_cluster:
            self.cluster.run_command("up")


@pytest.fixture(name="failover")
def prepare_failover(directory: Path, database: Database, cluster: Cluster) -> Failover:
    database.run_sql(SCHEMA)
    cluster.run_command("postgres", "install", "--url", database.url, "--table=product", "--failover=fenced")
    cluster.start_nodes("--postgres-url", database.url)
    assert not is_reported_lost(cluster)
    return Failover(directory, database, cluster)


@pytest.fixture(name="shop")
def start_shop(framework: str, directory: Path, failover: Failover) -> Iterator[Shop]:
    with run_servers(framework, directory, failover.primary, failover.cluster, has_fallback=True) as ports:
        failover.copy_primary()
        yield Shop(failover.primary, failover.cluster, *ports)


def lose_commits(shop: Shop, failover: Failover) -> None:
    failover.promote_standby()
    wait_until(lambda: Browser().send_request(shop.port_b, "/plain/read", "POST").text == "0", "B recovers")


def is_reported_lost(cluster: Cluster, *token_arguments: str) -> bool:
    def send_probe() -> list[bool]:
        try:
            with cluster.connect_gateway() as gateway:
                gateway.execute_command("DB.SYNC", *token_arguments)
            return [False]
        except (redis.ConnectionError, redis.ResponseError) as error:
            assert not str(error).startswith("BADTOKEN")
            return [True] if str(error).startswith("HISTORYCHANGED") else []

    return wait_until(send_probe, "the gateway answers")[0]


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_user_who_saw_lost_commit_gets_error_and_continues(framework: str, shop: Shop, failover: Failover) -> None:
    users = [(case, Browser()) for case in CASES if framework in case.frameworks]
    for needs_outage in False, True:
        if needs_outage:
            shop.cluster.run_command("down")
        for case, user in users:
            if case.needs_outage == needs_outage:
                expected_count = EDIT(shop, user)
                assert shop.send_to_a(user, case.read_path).text == str(expected_count)
                user.advance_time(IDLE_S)
    lose_commits(shop, failover)

    assert [case for case, user in users if user.send_request(shop.port_b, case.later_path).status != 503] == []
    for case, user in users:
        wait_until(lambda: user.send_request(shop.port_b, case.later_path).text == "0", f"{case=} continues")


@pytest.mark.parametrize("framework", ["django", "spring"])
def test_fallback_reports_possible_loss_once_while_cluster_is_down(shop: Shop, failover: Failover) -> None:
    path = "/plain/read-with-fallback"
    user = Browser()
    shop.cluster.run_command("down")
    EDIT(shop, user)
    assert shop.send_to_a(user, path).text == "1"
    failover.copy_primary()
    failover.promote_standby(restarts_cluster=False)
    # The server must first replace its connections to the previous primary.
    assert shop.send_to_a(Browser(), path, "POST").text == "1"

    assert user.send_request(shop.port_a, path).status == 503
    assert user.send_request(shop.port_a, path).text == "1"


@pytest.mark.parametrize("framework", ["django"])
def test_token_covers_exactly_the_edit_that_its_transaction_has_read(shop: Shop, failover: Failover) -> None:
    path = "/plain/edit-and-read-in-transaction"
    replicated_user, lost_user = Browser(), Browser()
    assert shop.send_to_a(replicated_user, path, "POST").text == "1"
    failover.copy_primary()
    assert shop.send_to_a(lost_user, path, "POST").text == "2"
    failover.promote_standby()
    wait_until(lambda: Browser().send_request(shop.port_b, "/plain/read", "POST").text == "1", "B recovers")

    assert replicated_user.send_request(shop.port_b, "/plain/read").text == "1"
    assert lost_user.send_request(shop.port_b, "/plain/read").status == 503


@expect_failure("the fallback forces no flush, and a crash that loses the end of the WAL counts as a restart")
def test_token_of_fallback_reports_unflushed_commit_that_crash_loses(
    failover: Failover, database: Database, cluster: Cluster
) -> None:
    cluster.run_command("down")
    # Without a promotion, the copy is what a crash leaves if the next commit has synchronous_commit = off.
    failover.copy_primary()
    (failover.standbys[-1].directory / "standby.signal").unlink()
    database.run_sql("SELECT increment_count()")
    token = str(database.run_sql("SELECT fencecache.export_token()")[0][0])
    failover.start_copy()
    cluster.run_command("up")

    assert is_reported_lost(cluster, "TOKEN", token)


def test_token_of_fallback_reports_only_possible_loss(failover: Failover, database: Database, cluster: Cluster) -> None:
    def export_token() -> str:
        return str(database.run_sql("SELECT fencecache.export_token()")[0][0])

    def edit_during_outage() -> str:
        cluster.run_command("down")
        database.run_sql("SELECT increment_count()")
        return export_token()

    def assert_survives(token: str) -> None:
        assert not is_reported_lost(cluster, "TOKEN", token)
        database.run_sql(f"SELECT fencecache.require_token_position('{token}')")

    restarted_token = edit_during_outage()
    database.run_program("pg_ctl", "restart", "--log=server.log")
    database.run_sql(f"SELECT fencecache.require_token_position('{restarted_token}')")
    cluster.run_command("up")
    assert_survives(restarted_token)

    replicated_token = edit_during_outage()
    cluster.run_command("up")
    assert_survives(replicated_token)
    cluster.run_command("down")
    idle_token = export_token()
    failover.copy_primary()
    lost_token = edit_during_outage()
    failover.promote_standby()

    assert is_reported_lost(cluster, "TOKEN", lost_token)
    assert_survives(replicated_token)
    assert_survives(idle_token)


@expect_failure("no cookie can follow the headers, so no token covers what the body shows of other users' commits")
@pytest.mark.parametrize("framework", ["express"])
def test_user_who_saw_foreign_lost_commit_in_streamed_page_gets_error(shop: Shop, failover: Failover) -> None:
    user = Browser()
    shop.edit_as_other_user()
    shop.send_to_a(user, "/streamed/read")
    lose_commits(shop, failover)

    assert shop.read_at_b(Browser()) == 0
    assert user.send_request(shop.port_b, "/plain/read").status == 503
