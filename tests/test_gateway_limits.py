"""What a gateway cannot guarantee to a caller without a token or a permit, or while its peers change."""

import os
import signal
import subprocess

import redis
from harness import FENCECACHE, Cluster, Database, expect_failure, wait_until
from test_gateway_start import wait_until_listening
from test_gateway_writes import create_put, read_value, resolve_command
from test_host_gateway import Gateways, create_gateways  # noqa: F401


@expect_failure("each host gateway is its own session", is_race=True)
def test_caller_without_token_reads_own_write_at_other_host_gateway(gateways: Gateways) -> None:
    for name in "ab":
        gateways.start_serving(name)
    writer, reader = (gateways.connect_worker(name) for name in "ab")
    # This delays the invalidations.
    gateways.cluster.run_command("stop", "relay-1")
    missed_keys = []

    for key in ("title:1", "title:2", "title:3"):
        for _ in range(3):
            resolve_command(reader, "GET", key)
        resolve_command(writer, *create_put(writer, key, "new"))
        if resolve_command(reader, "GET", key) != b"new":
            missed_keys.append(key)

    assert not missed_keys


@expect_failure("without a permit, a resent write looks like a new one")
def test_resent_set_keeps_later_edit_in_commit_mode(cluster: Cluster) -> None:
    settings = {"gateway": {"redis_write_modes": {"gateway-1": "commit"}}}
    cluster.start_with_settings(settings, "--relays=1", "--caches=1", "--gateways=1", "--replicas=0")
    command = ("SET", "title:1", "draft")
    resolve_command(cluster.connect_gateway(), *command)
    editor = cluster.connect_gateway()
    resolve_command(editor, *create_put(editor, "title:1", "final"))

    # A library does this if it has lost the reply.
    resolve_command(cluster.connect_gateway(), *command)

    assert read_value(editor, "title:1") == b"final"


@expect_failure("on a new connection, the remainder of a block looks like single commands")
def test_no_part_of_cut_block_with_permits_commits(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    connection = cluster.connect_gateway()
    debit, credit = create_put(connection, "account:a", "70"), create_put(connection, "account:b", "130")
    for command in ("MULTI",), debit:
        resolve_command(connection, *command)
    connection.close()

    # Lettuce sends the unanswered commands on its next connection.
    connection = cluster.connect_gateway()
    for command in credit, ("EXEC",):
        resolve_command(connection, *command)

    assert [read_value(connection, key) for key in ("account:a", "account:b")] in ([None, None], [b"70", b"130"])


@expect_failure("a miss has a recent position, so it waits for the implicit lease of a new history", is_race=True)
def test_gateway_reads_once_database_returns_without_other_gateway(database: Database, cluster: Cluster) -> None:
    start_two_gateways(database, cluster)
    connection = cluster.connect_gateway()
    errors: list[str] = []

    def try_read() -> bool:
        try:
            connection.execute_command("DB.GET", "product:1", "PRIMARY")
        except redis.ResponseError as error:
            errors.append(str(error))
            return False
        return True

    # Like a promotion, the restart begins a new history.
    database.stop_server()
    os.kill(cluster.read_nodes()["gateway-2"]["pid"], signal.SIGKILL)
    database.start_server()
    wait_until(lambda: database.run_sql("SELECT fencecache.has_current_history()") == [(True,)], "the new history")
    wait_until(try_read, "a read of the primary")

    assert not [error for error in errors if "another gateway has not acknowledged" in error]


def test_gateway_that_cannot_join_roster_reads_recent_version(database: Database, cluster: Cluster) -> None:
    start_two_gateways(database, cluster)
    cluster.run_command("stop", "gateway-1")

    assert read_new_row_with_locked_roster(database, cluster, "gateway-1") == b'{"id":1}'


@expect_failure("a gateway that is no member needs a member to settle a recent version", is_race=True)
def test_gateway_reads_recent_version_while_none_can_join_roster(database: Database, cluster: Cluster) -> None:
    start_two_gateways(database, cluster)
    for gateway in cluster.list_nodes("gateway"):
        os.kill(gateway["pid"], signal.SIGKILL)
    cluster.run_command("stop", "gateway-1", "gateway-2")

    assert read_new_row_with_locked_roster(database, cluster, "gateway-1", "gateway-2") == b'{"id":1}'


def read_new_row_with_locked_roster(database: Database, cluster: Cluster, *gateway_ids: str) -> object:
    """Starts the gateways while the roster cannot be written, and returns the first one's reply or error."""
    port = cluster.read_nodes()[gateway_ids[0]]["resp_port"]
    with database.open_session() as blocker:
        blocker.execute("BEGIN; LOCK TABLE fencecache.reserved_row IN EXCLUSIVE MODE")
        with subprocess.Popen([FENCECACHE, "start", *gateway_ids, "--data-dir", cluster.directory]):
            try:
                wait_until_listening(port)
                database.run_sql("INSERT INTO product VALUES (1)")
                return cluster.connect_gateway().get("product:1")
            except redis.ResponseError as error:
                return error
            finally:
                blocker.execute("ROLLBACK")


def start_two_gateways(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY)")
    cluster.run_command("postgres", "install", "--url", database.url, "--table=product")
    cluster.run_command("up", "--relays=1", "--caches=1", "--gateways=2", "--postgres-url", database.url)
