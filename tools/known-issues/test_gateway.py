import contextlib
import socket

import pytest
import redis
from deployment import Cluster, expect_failure


@expect_failure("a write counts as the remainder of a block only if EXEC follows within 200 ms")
def test_slow_remainder_of_interrupted_block_commits_nothing(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    connection = cluster.connect_gateway()

    # What Lettuce sends on its new connection, after the one that carried MULTI has closed.
    connection.execute_command("CLIENT", "SETINFO", "LIB-NAME", "Lettuce")
    for command in (("DB.PUT", "account:b", "130"), ("EXEC",)):
        with contextlib.suppress(redis.ResponseError):
            connection.execute_command(*command)

    assert connection.execute_command("DB.GET", "account:b", "PRIMARY")[0] is None


@expect_failure("a resent write without ID is taken for a new one")
def test_resent_write_without_id_keeps_later_edit(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    editor = cluster.connect_gateway()
    with socket.create_connection(("127.0.0.1", cluster.list_nodes("gateway")[0]["resp_port"]), timeout=60) as caller:
        caller.sendall(b"DB.PUT title:1 draft\r\n")
        # Closing with an unread reply resets the connection.
        caller.recv(1, socket.MSG_PEEK)
    editor.execute_command("DB.PUT", "title:1", "final")

    with contextlib.suppress(redis.ResponseError):
        cluster.connect_gateway().execute_command("DB.PUT", "title:1", "draft")

    assert editor.execute_command("DB.GET", "title:1", "PRIMARY")[0] == b"final"


@expect_failure("the gateway reports the outcome of its own attempt, not that of the ID")
def test_resent_committed_write_is_not_reported_as_unchanged(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    command = ("DB.PUT", "title:1", "draft", "ID", "edit-1")
    cluster.connect_gateway().execute_command(*command)
    cluster.run_command("stop", "primary-1", "primary-2", "primary-3")

    with pytest.raises(redis.ResponseError) as error:
        cluster.connect_gateway().execute_command(*command)

    assert str(error.value).startswith("INDETERMINATE")
