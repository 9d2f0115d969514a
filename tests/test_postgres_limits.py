"""States of PostgreSQL in which calls fail although they could succeed."""

import contextlib
import json
import time
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest
import redis
from harness import Cluster, Database, Endpoint, expect_failure, wait_until
from harness.gateway import put_value
from test_gateway_writes import resolve_command

TABLE_SQL = "CREATE TABLE product (id int PRIMARY KEY); INSERT INTO product VALUES (1), (2)"
MAX_STALENESS_S = 5


def test_token_survives_restart_with_view_and_prepared_transaction(
    directory: Path, database: Database, cluster: Cluster
) -> None:
    database.run_sql("ALTER SYSTEM SET max_prepared_transactions = 1")
    database.run_program("pg_ctl", "restart", "--log=server.log")
    database.run_sql(TABLE_SQL)
    views_file = directory / "views.json"
    views_file.write_text(json.dumps({"views": {"page": {"table": "product"}}}))
    cluster.run_command("postgres", "install", "--url", database.url, "--views", views_file)
    cluster.start_nodes("--postgres-url", database.url)
    token = resolve_command(cluster.connect_gateway(), "DB.SYNC")
    database.run_sql("BEGIN; PREPARE TRANSACTION 'empty'")

    database.run_program("pg_ctl", "restart", "--log=server.log")

    reply = resolve_command(cluster.connect_gateway(), "DB.GET", "page:1", "PRIMARY", "TOKEN", token)
    assert reply[0] == b'{"id":1}', reply


@expect_failure("a pooled connection that has closed cannot be replaced", is_race=True)
@pytest.mark.parametrize("is_commit", [False, True], ids=["miss", "commit"])
def test_call_succeeds_while_application_fills_max_connections(
    database: Database, cluster: Cluster, is_commit: bool
) -> None:
    database.run_sql(
        f"CREATE ROLE shop LOGIN IN ROLE pg_monitor; ALTER DATABASE postgres OWNER TO shop; SET ROLE shop; {TABLE_SQL}")
    url = database.url.replace("user=postgres", "user=shop")
    cluster.run_command("postgres", "install", "--url", url, "--table=product")
    cluster.start_nodes("--postgres-url", url)
    connection = cluster.connect_gateway()
    result: object = None

    with database.open_session() as session, contextlib.ExitStack() as stack:
        session.execute("BEGIN; SELECT fencecache.lock_log()")
        database.run_sql("INSERT INTO product VALUES (9)")
        round_pids = wait_until(lambda: database.run_sql("SELECT pid FROM pg_locks WHERE NOT granted"), "a round")
        session.execute("ROLLBACK")
        stack.enter_context(fill_connections(database))
        # The application takes the slot of each pooled connection that closes. The role shop cannot take one free
        # slot, which is reserved for superusers.
        for row in session.execute("SELECT pid FROM pg_stat_activity WHERE usename = 'shop'").fetchall():
            if row not in round_pids:
                session.execute("SELECT pg_terminate_backend(%s, 60000)", row)
                stack.enter_context(fill_connections(database))
        # The first call can find a closed connection.
        for _ in range(2):
            with contextlib.suppress(redis.ResponseError):
                result = put_value(connection, "product:3", "{}") if is_commit else connection.get("product:2")

    assert result is not None


@expect_failure("each check of a writer endpoint needs a login", is_race=True)
def test_hit_succeeds_at_writer_endpoint_while_application_fills_max_connections(
    database: Database, cluster: Cluster
) -> None:
    database.run_sql(TABLE_SQL)
    cluster.run_command("postgres", "install", "--url", database.url, "--table=product", "--failover=fenced")
    value = None
    with Endpoint(database) as endpoint:
        cluster.start_nodes("--postgres-url", endpoint.url, "--postgres-writer-endpoint")
        connection = cluster.connect_gateway()
        resolve_command(connection, "GET", "product:1")

        with fill_connections(database), contextlib.suppress(redis.ResponseError):
            time.sleep(MAX_STALENESS_S)
            value = connection.get("product:1")
        endpoint.shutdown()

    assert value is not None


def test_large_commit_ignores_lock_on_other_partition(database: Database, cluster: Cluster) -> None:
    database.run_sql("""
        CREATE TABLE sale (id int PRIMARY KEY, amount int) PARTITION BY RANGE (id);
        CREATE TABLE sale_current PARTITION OF sale FOR VALUES FROM (0) TO (100);
        CREATE TABLE sale_archive PARTITION OF sale FOR VALUES FROM (100) TO (200)""")
    database.serve_table("sale", cluster)
    connection = cluster.connect_gateway()
    writes = [word for row_id in range(64) for word in ("PUT", f"sale:{row_id}", '{"amount":1}')]
    permit = resolve_command(connection, "DB.PERMIT")
    versions = None

    with database.open_session() as maintenance, contextlib.suppress(redis.ResponseError):
        maintenance.execute("BEGIN; LOCK TABLE sale_archive")
        versions = connection.execute_command("DB.COMMIT", permit, *writes)

    assert versions is not None


@contextlib.contextmanager
def fill_connections(database: Database) -> Iterator[None]:
    with contextlib.ExitStack() as sessions:
        try:
            while True:
                sessions.enter_context(database.open_session())
        except psycopg.OperationalError as error:
            if "too many clients" not in str(error):
                raise
        yield
