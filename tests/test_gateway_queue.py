import contextlib
import time

import psycopg
import redis
from harness import Cluster, Database, expect_failure


@expect_failure("a commit's timeout starts only after the connection's earlier replies", is_race=True)
def test_queued_write_keeps_later_write_of_other_connection(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE account (id int PRIMARY KEY, balance int); INSERT INTO account VALUES (1, 0), (2, 0)")
    database.serve_table("account", cluster)
    other_client = cluster.connect_gateway()
    stalled_client = cluster.connect_gateway()
    connection = stalled_client.connection

    with psycopg.connect(database.url.removeprefix("jdbc:")) as batch_job:
        batch_job.execute("SELECT FROM account WHERE id = 2 FOR UPDATE")
        for key in ("account:2", "account:1"):
            connection.send_command("DB.PUT", key, '{"balance":1}', check_health=False)
        # The caller's timeout, which is shorter than the gateway's.
        time.sleep(1)
        other_client.execute_command("DB.PUT", "account:1", '{"balance":2}')
    for _ in range(2):
        with contextlib.suppress(redis.ResponseError):
            connection.read_response()

    assert database.run_sql("SELECT balance FROM account WHERE id = 1") == [(2,)]
