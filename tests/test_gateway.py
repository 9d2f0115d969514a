import contextlib
import os
import signal
import socket

import pytest
import redis
from harness import Cluster, expect_failure


@expect_failure("a write counts as the remainder of a block only if EXEC follows within 200 ms")
@pytest.mark.parametrize("library_name", ["Lettuce", "ioredis"])
def test_slow_remainder_of_interrupted_block_commits_nothing(cluster: Cluster, library_name: str) -> None:
    cluster.start_nodes("--replicas=0")
    connection = cluster.connect_gateway()

    # What the library sends on its new connection, after the one that carried MULTI has closed.
    connection.execute_command("CLIENT", "SETINFO", "LIB-NAME", library_name)
    for command in (("DB.PUT", "account:b", "130"), ("EXEC",)):
        with contextlib.suppress(redis.ResponseError):
            connection.execute_command(*command)

    assert connection.execute_command("DB.GET", "account:b", "PRIMARY")[0] is None


@expect_failure("a running gateway keeps the writes whose replies may be lost only in memory")
def test_write_without_id_resent_after_gateway_crash_keeps_later_edit(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    editor = cluster.connect_gateway()
    with socket.create_connection(("127.0.0.1", cluster.list_nodes("gateway")[0]["resp_port"]), timeout=60) as caller:
        caller.sendall(b"DB.PUT title:1 draft\r\n")
        # Closing with an unread reply resets the connection.
        caller.recv(1, socket.MSG_PEEK)
    editor.execute_command("DB.PUT", "title:1", "final")
    os.kill(cluster.list_nodes("gateway")[0]["pid"], signal.SIGKILL)
    cluster.run_command("restart", "gateway-1")

    with contextlib.suppress(redis.ResponseError):
        cluster.connect_gateway().execute_command("DB.PUT", "title:1", "draft")

    assert cluster.connect_gateway().execute_command("DB.GET", "title:1", "PRIMARY")[0] == b"final"


@expect_failure("the delayed copy has the same bytes as a new write of a caller that half-closes", is_race=True)
def test_delayed_first_copy_of_unnamed_library_keeps_later_write(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    with socket.create_connection(("127.0.0.1", cluster.list_nodes("gateway")[0]["resp_port"]), timeout=60) as abandoned:
        resender = cluster.connect_gateway()
        for title in ("draft", "final"):
            for _ in range(20):
                with contextlib.suppress(redis.ResponseError):
                    resender.execute_command("DB.PUT", "title:1", title)
                    break

        # What TCP retransmits for a closed socket once packet loss ends.
        abandoned.sendall(b"*3\r\n$6\r\nDB.PUT\r\n$7\r\ntitle:1\r\n$5\r\ndraft\r\n")
        abandoned.shutdown(socket.SHUT_WR)
        abandoned.recv(1024)

    assert resender.execute_command("DB.GET", "title:1", "PRIMARY")[0] == b"final"


@expect_failure("an ID that ended without an outcome commits when it is repeated")
def test_repeat_of_unresolved_write_keeps_later_write(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    connection = cluster.connect_gateway()
    first = ("DB.PUT", "title:1", "first", "ID", "edit-1")
    cluster.run_command("stop", "primary-1", "primary-2", "primary-3")
    with contextlib.suppress(redis.ResponseError):
        connection.execute_command(*first)
    cluster.start_nodes("--replicas=0")
    for _ in range(20):
        with contextlib.suppress(redis.ResponseError):
            connection.execute_command("DB.PUT", "title:1", "second", "ID", "edit-2")
            break

    for _ in range(20):
        with contextlib.suppress(redis.ResponseError):
            connection.execute_command(*first)
            break

    assert connection.execute_command("DB.GET", "title:1", "PRIMARY")[0] == b"second"
