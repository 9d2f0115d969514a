import contextlib
import json
import time
from collections.abc import Callable
from pathlib import Path

import psycopg
import redis
from harness import Cluster, Database, expect_failure
from harness.gateway import delete_row, put_value


def wait_until(condition: Callable[[], bool], timeout_seconds: float) -> bool:
    """Returns whether condition became true within timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while not (is_met := condition()) and time.monotonic() < deadline:
        time.sleep(0.2)
    return is_met


@expect_failure("without privileges on the partitions, the commit can only lock all of them")
def test_repeatable_read_commit_ignores_lock_on_other_partition(database: Database, cluster: Cluster) -> None:
    database.run_sql("""
        ALTER DATABASE postgres SET default_transaction_isolation = 'repeatable read';
        CREATE ROLE shop LOGIN IN ROLE pg_monitor; ALTER DATABASE postgres OWNER TO shop; SET ROLE shop;
        CREATE TABLE sale (id int PRIMARY KEY, amount int) PARTITION BY LIST (id);
        CREATE TABLE sale_current PARTITION OF sale FOR VALUES IN (1, 2);
        CREATE TABLE sale_archive PARTITION OF sale FOR VALUES IN (3)""")
    url = database.url.replace("user=postgres", "user=shop")
    cluster.run_command("postgres", "install", "--url", url, "--table", "sale")
    database.run_sql("ALTER TABLE sale_current OWNER TO postgres")
    cluster.start_nodes("--postgres-url", url)
    connection = cluster.connect_gateway()
    put_value(connection, "sale:1", '{"amount":1}')

    errors: list[redis.ResponseError] = []
    with psycopg.connect(database.url.removeprefix("jdbc:")) as maintenance:
        maintenance.execute("LOCK TABLE sale_archive")
        try:
            put_value(connection, "sale:2", '{"amount":2}')
        except redis.ResponseError as error:
            errors.append(error)

    assert not errors


def test_delete_ignores_lock_on_other_partition(database: Database, cluster: Cluster) -> None:
    database.run_sql("""
        CREATE TABLE sale (id int PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE sale_current PARTITION OF sale FOR VALUES IN (1);
        CREATE TABLE sale_archive PARTITION OF sale FOR VALUES IN (2)""")
    database.serve_table("sale", cluster)
    connection = cluster.connect_gateway()
    put_value(connection, "sale:1", "{}")

    errors: list[redis.ResponseError] = []
    with psycopg.connect(database.url.removeprefix("jdbc:")) as maintenance:
        maintenance.execute("LOCK TABLE sale_archive")
        try:
            delete_row(connection, "sale:1")
        except redis.ResponseError as error:
            errors.append(error)

    assert not errors


@expect_failure("collect_versions skips list views")
def test_version_of_empty_list_is_collected(database: Database, cluster: Cluster, directory: Path) -> None:
    def has_version(key: str) -> bool:
        return (key,) in database.run_sql("SELECT key FROM fencecache.write_summary")

    database.run_sql(
        "CREATE TABLE product (id int PRIMARY KEY, category_id int); CREATE INDEX ON product (category_id)")
    views_file = directory / "views.json"
    views_file.write_text(json.dumps({"views": {
        "page": {"table": "product"}, "category": {"table": "product", "key": ["category_id"], "list": True}}}))
    cluster.run_command("postgres", "install", "--url", database.url, "--views", views_file)
    cluster.start_nodes("--postgres-url", database.url)
    database.run_sql("INSERT INTO product VALUES (1, 7)")
    if not wait_until(lambda: has_version("page:1") and has_version("category:7"), 120):
        raise TimeoutError("write_summary lacks key=page:1 or key=category:7")

    database.run_sql("DELETE FROM product")
    if not wait_until(lambda: not has_version("page:1"), 120):
        raise TimeoutError("the cleanup did not delete key=page:1 from write_summary")

    assert wait_until(lambda: not has_version("category:7"), 10)


@expect_failure("the dump has the triggers, but not their functions")
def test_dump_without_schema_restores_in_one_transaction(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY)")
    database.run_sql("CREATE DATABASE copy")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")
    database.run_program("pg_dump", "--format=custom", "--exclude-schema=fencecache", "--file=shop.dump")

    result = database.run_program("pg_restore", "--single-transaction", "--dbname=copy", "shop.dump", check=False)

    assert "fencecache" not in result.stderr
    result.check_returncode()


@expect_failure("a round and the restore lock fencecache's tables in different orders", is_race=True)
def test_restore_in_one_transaction_has_no_deadlock(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY)")
    database.serve_table("product", cluster)
    database.run_program("pg_dump", "--format=custom", "--file=shop.dump")

    success_count = 0
    for _ in range(100):
        result = database.run_program(
            "pg_restore", "--clean", "--if-exists", "--single-transaction", "--dbname=postgres", "shop.dump",
            check=False)
        assert "deadlock detected" not in result.stderr
        success_count += result.returncode == 0
        time.sleep(0.2)
    if success_count == 0:
        raise RuntimeError(f"no restore succeeded: {result.stderr}")


def test_write_without_trigger_flag_is_noticed_next_to_grant(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY, price int); INSERT INTO product VALUES (1, 10)")
    database.serve_table("product", cluster)
    connection = cluster.connect_gateway()
    old_value = connection.get("product:1")

    database.run_sql("""
        UPDATE pg_class SET relhastriggers = false WHERE relname = 'product';
        UPDATE product SET price = 77;
        UPDATE pg_class SET relhastriggers = true WHERE relname = 'product';
        GRANT SELECT ON product TO PUBLIC""")

    assert wait_until(lambda: connection.get("product:1") != old_value, 6)


def test_write_that_a_temporary_outbox_trigger_discards_is_noticed(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY, price int); INSERT INTO product VALUES (1, 10)")
    database.run_sql("CREATE FUNCTION discard_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'")
    database.serve_table("product", cluster)
    connection = cluster.connect_gateway()
    old_value = connection.get("product:1")

    database.run_sql("""
        CREATE TRIGGER discard BEFORE INSERT ON fencecache.outbox FOR EACH ROW EXECUTE FUNCTION discard_row();
        UPDATE product SET price = 77;
        DROP TRIGGER discard ON fencecache.outbox""")

    assert wait_until(lambda: connection.get("product:1") != old_value, 6)


def test_write_with_older_snapshot_than_a_temporary_outbox_trigger_is_noticed(
    database: Database, cluster: Cluster
) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY, price int); INSERT INTO product VALUES (1, 10)")
    database.run_sql("CREATE FUNCTION discard_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'")
    database.serve_table("product", cluster)
    connection = cluster.connect_gateway()
    old_value = connection.get("product:1")

    with database.open_session() as writer, database.open_session() as owner:
        writer.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE product")
        # No round runs while the trigger exists.
        owner.execute("SELECT pg_advisory_lock('fencecache.batch'::regclass::integer, 0)")
        owner.execute(
            "CREATE TRIGGER discard BEFORE INSERT ON fencecache.outbox FOR EACH ROW EXECUTE FUNCTION discard_row()")
        writer.execute("UPDATE product SET price = 77; COMMIT")
        owner.execute("DROP TRIGGER discard ON fencecache.outbox")

    def is_updated() -> bool:
        with contextlib.suppress(redis.ResponseError):
            return connection.get("product:1") != old_value
        return False

    assert wait_until(is_updated, 6)
