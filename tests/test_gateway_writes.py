"""Single faults of a gateway's writes. test_resent_writes.py combines them at random."""

import contextlib
import http.client
import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg
import pytest
import redis
from harness import Cluster, Database
from harness.gateway import draw_permit

TRANSIENT_CODES = ("INDETERMINATE", "UNAVAILABLE", "OVERLOADED")
TIMEOUT_S = 120


def resolve_command(connection: redis.Redis, *words: object) -> Any:
    """Repeats a command until it has a final outcome. Returns the reply, or the error's code."""
    deadline = time.monotonic() + TIMEOUT_S
    while True:
        try:
            return connection.execute_command(*words)
        except redis.ResponseError as error:
            if not str(error).startswith(TRANSIENT_CODES):
                return str(error).split()[0]
            if time.monotonic() > deadline:
                raise
            time.sleep(0.1)


def create_put(connection: redis.Redis, key: str, value: str, *options: object) -> tuple[object, ...]:
    return ("DB.PUT", key, value, *options, "PERMIT", resolve_command(connection, "DB.PERMIT"))


def read_value(connection: redis.Redis, key: str) -> Any:
    return resolve_command(connection, "DB.GET", key, "PRIMARY")[0]


def crash_gateway(cluster: Cluster) -> redis.Redis:
    """Returns a connection to the next process."""
    os.kill(cluster.list_nodes("gateway")[0]["pid"], signal.SIGKILL)
    cluster.run_command("restart", "gateway-1")
    return cluster.connect_gateway()


@pytest.fixture(name="connection")
def connect_to_store(cluster: Cluster) -> redis.Redis:
    cluster.start_nodes("--replicas=0")
    return cluster.connect_gateway()


def test_resend_after_gateway_crash_gets_first_outcome(cluster: Cluster, connection: redis.Redis) -> None:
    draft = create_put(connection, "title:1", "draft")
    lock = create_put(connection, "lock:1", "held", "IFVERSION", 0)
    versions = [resolve_command(connection, *command) for command in (draft, lock)]
    resolve_command(connection, *create_put(connection, "title:1", "final"))

    connection = crash_gateway(cluster)

    assert [resolve_command(connection, *command) for command in (draft, lock)] == versions
    assert all(isinstance(version, int) for version in versions)
    assert read_value(connection, "title:1") == b"final"


def test_only_order_of_draws_decides_between_connections(cluster: Cluster, connection: redis.Redis) -> None:
    # A new connection's write is no resend, although it has the value of an earlier one.
    for value in ("on", "off", "on"):
        other = cluster.connect_gateway()
        assert isinstance(resolve_command(other, *create_put(other, "flag:1", value)), int)

    # Lettuce can resend a pipeline in another order.
    first, second = (create_put(connection, "title:1", title) for title in ("first", "second"))
    assert isinstance(resolve_command(connection, *second), int)
    assert resolve_command(connection, *first) == "SUPERSEDED"

    # TCP retransmits a closed socket's bytes once packet loss ends.
    permit = draw_permit(connection)
    resolve_command(connection, "DB.DELETE", "title:2", "PERMIT", resolve_command(connection, "DB.PERMIT"))
    with socket.create_connection(("127.0.0.1", cluster.list_nodes("gateway")[0]["resp_port"]), TIMEOUT_S) as late:
        late.sendall(
            b"AUTH %b\r\nDB.PUT title:2 x PERMIT %b\r\n" % (cluster.read_credential("commit").encode(), permit))
        late.shutdown(socket.SHUT_WR)
        assert late.makefile().readlines()[1].startswith("-SUPERSEDED")

    assert [read_value(connection, key) for key in ("flag:1", "title:1", "title:2")] == [b"on", b"second", None]


def test_no_part_of_cut_or_reordered_block_commits(connection: redis.Redis) -> None:
    # A library sends the remainder of a block on its next connection, or its first write after EXEC.
    for command in ("DB.PUT account:b 130", "EXEC", "MULTI", "DB.PUT account:a 70", "EXEC", "DB.PUT account:b 130"):
        resolve_command(connection, *command.split())
    assert [read_value(connection, key) for key in ("account:a", "account:b")] == [None, None]

    permit = resolve_command(connection, "DB.PERMIT")
    versions = resolve_command(connection, "DB.COMMIT", permit, "PUT", "account:a", 70, "PUT", "account:b", 130)
    assert [resolve_command(connection, "DB.GET", key)[1] for key in ("account:a", "account:b")] == versions


def test_repeat_of_unresolved_write_keeps_later_write(cluster: Cluster, connection: redis.Redis) -> None:
    first = create_put(connection, "title:1", "first")
    cluster.run_command("stop", "primary-1", "primary-2", "primary-3")
    with pytest.raises(redis.ResponseError, match="^INDETERMINATE.*same permit"):
        connection.execute_command(*first)
    cluster.start_nodes("--replicas=0")
    resolve_command(connection, *create_put(connection, "title:1", "second"))

    # A restart of all members starts a new history, in which earlier permits have expired.
    assert resolve_command(connection, *first) == "EXPIRED"
    assert read_value(connection, "title:1") == b"second"


def test_queued_write_keeps_later_write_of_other_connection(database: Database, cluster: Cluster) -> None:
    database.run_sql(
        "CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 0), (2, 0)")
    database.serve_table("account", cluster)
    other_client, stalled_client = cluster.connect_gateway(), cluster.connect_gateway()
    commands = [create_put(stalled_client, key, '{"balance":1}') for key in ("account:2", "account:1")]

    with psycopg.connect(database.url.removeprefix("jdbc:")) as batch_job:
        batch_job.execute("SELECT FROM account WHERE id = 2 FOR UPDATE")
        for command in commands:
            stalled_client.connection.send_command(*command, check_health=False)
        resolve_command(other_client, *create_put(other_client, "account:1", '{"balance":2}'))
    for _ in commands:
        with contextlib.suppress(redis.ResponseError):
            stalled_client.connection.read_response()

    assert database.run_sql("SELECT balance FROM account WHERE id = 1") == [(2,)]


def test_resent_writes_keep_order_after_overload_and_crash(database: Database, cluster: Cluster) -> None:
    database.run_sql("""
        CREATE TABLE account (id int PRIMARY KEY, balance int);
        INSERT INTO account VALUES (1, 0);
        CREATE FUNCTION delay_write() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN PERFORM pg_sleep(2.8); RETURN NULL; END';
        CREATE TRIGGER delay_write AFTER UPDATE ON account FOR EACH ROW WHEN (NEW.balance < 0)
          EXECUTE FUNCTION delay_write()""")
    database.serve_table("account", cluster)
    connection = cluster.connect_gateway()
    slow, first, second = (create_put(connection, "account:1", f'{{"balance":{balance}}}') for balance in (-1, 1, 2))
    with ThreadPoolExecutor() as executor:
        # A commit that waits behind this one for 2 s gets OVERLOADED.
        executor.submit(cluster.connect_gateway().execute_command, *slow)
        time.sleep(0.2)
        with contextlib.suppress(redis.ResponseError):
            connection.execute_command(*first)
        resolve_command(connection, *second)

    connection = crash_gateway(cluster)
    for command in (first, second):
        resolve_command(connection, *command)

    assert database.run_sql("SELECT balance FROM account") == [(2,)]


def test_put_of_converted_value_has_version_but_no_entity_tag(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY, price numeric(8, 2))")
    database.serve_table("product", cluster)
    connection = cluster.connect_gateway()
    headers = {
        "Authorization": "Bearer " + cluster.read_credential("commit"),
        "Fencecache-Permit": resolve_command(connection, "DB.PERMIT")}
    port = cluster.list_nodes("gateway")[0]["http_port"]

    for _ in range(20):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=TIMEOUT_S)) as caller:
            caller.request("PUT", "/v1/keys/product:1", '{"price":9.999}', headers)
            if (response := caller.getresponse()).status == 204:
                break

    assert "ETag" not in response.headers
    assert int(response.headers["Fencecache-Version"]) == resolve_command(connection, "DB.GET", "product:1")[1]
