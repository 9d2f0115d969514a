import contextlib
import time

import psycopg
import redis
from deployment import Cluster, Database, expect_failure


@expect_failure("only an event trigger, which needs a superuser, could refuse DDL")
def test_unconfirmed_server_refuses_rewrite_of_cached_table(database: Database, cluster: Cluster) -> None:
    install_table(database, cluster)
    promote_server(database)

    assert is_refused(database, "ALTER TABLE product ALTER title TYPE text USING 'Desk'")


@expect_failure("the dump sets back the confirmed timeline")
def test_data_only_restore_after_failover_blocks_no_write(database: Database, cluster: Cluster) -> None:
    install_table(database, cluster)
    database.run_program("pg_dump", "--format=custom", "--file=all.dump")
    promote_server(database)
    database.run_sql("SELECT fencecache.confirm_primary()")
    database.run_sql("TRUNCATE product")

    database.run_program("pg_restore", "--data-only", "--disable-triggers", "--dbname=postgres", "all.dump", check=False)

    assert not is_refused(database, "INSERT INTO product VALUES (2, 'Desk')")


@expect_failure("commits do not wait for the standby behind a writer endpoint")
def test_promotion_behind_writer_endpoint_keeps_commit(database: Database, standby: Database, cluster: Cluster) -> None:
    install_table(database, cluster)
    cluster.start_nodes("--postgres-url", database.url, "--postgres-writer-endpoint")
    standby.stop_server()
    acknowledged_rows = []
    with contextlib.suppress(redis.ResponseError):
        cluster.connect_gateway().execute_command("DB.PUT", "product:2", "{}")
        acknowledged_rows.append((2,))

    (standby.directory / "postgresql.auto.conf").write_text("")
    standby.start_server()
    standby.run_program("pg_ctl", "promote")

    assert standby.run_sql("SELECT id FROM product WHERE id = 2") == acknowledged_rows


@expect_failure("an unlisted standby that disconnects may have been promoted", is_race=True)
def test_reads_continue_after_unlisted_standby_restarts(database: Database, standby: Database, cluster: Cluster) -> None:
    install_table(database, cluster)
    standby.stop_server()
    cluster.start_nodes("--postgres-url", database.url)
    standby.start_server()
    time.sleep(3)
    standby.run_program("pg_ctl", "restart", "--log=server.log")
    time.sleep(6)

    try:
        reply = cluster.connect_gateway().get("product:1")
    except redis.ResponseError as error:
        reply = error

    assert isinstance(reply, bytes)


def install_table(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY, title text); INSERT INTO product VALUES (1, 'Lamp')")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")


def promote_server(database: Database) -> None:
    """Restarts the server as a standby and promotes it, as if it were a copy."""
    signal_file = database.directory / "standby.signal"
    signal_file.touch()
    signal_file.chmod(0o666)
    database.run_program("pg_ctl", "restart", "--log=server.log")
    database.run_program("pg_ctl", "promote")


def is_refused(database: Database, statement: str) -> bool:
    try:
        database.run_sql(statement)
    except psycopg.errors.ReadOnlySqlTransaction:
        return True
    return False
