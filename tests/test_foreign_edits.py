"""Edits of the schema fencecache by another program."""

import json
from pathlib import Path

from harness import Cluster, Database, expect_failure, wait_until
from test_failover_limits import UPDATE_SQL, install_table, read_version, start_cluster
from test_gateway_writes import read_value
from test_listing_delays import STATE_QUERY

VIEWS = {"listing": {"table": "product", "list": True, "key": ["shelf"], "columns": ["id"], "page_size": 20}}
FOLD_SQL = "SELECT fencecache.fold_writes('{product:1}')"
FOLDED_QUERY = "SELECT key FROM fencecache.write_summary WHERE folded_number = 1000000001"
REPLACEMENT_SQL = """
    CREATE OR REPLACE FUNCTION fencecache.detect_schema_change() RETURNS void LANGUAGE plpgsql AS 'BEGIN END';
    CREATE OR REPLACE FUNCTION fencecache.guard_table() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'"""


@expect_failure("the outbox has no trigger for inserts, which would slow every write")
def test_version_rises_after_foreign_insert_into_outbox(database: Database, cluster: Cluster) -> None:
    install_table(database, cluster)
    start_cluster(database, cluster)
    database.run_sql(f"""
        {UPDATE_SQL};
        INSERT INTO fencecache.outbox (transaction_id, write_number, write_id, key)
        VALUES (pg_current_xact_id(), 1000000001, fencecache.get_next_write_id(), 'product:1')""")
    # This is the cleanup's next step. It makes the row hide all later writes with a lower number.
    with database.open_session() as cleanup:
        cleanup.execute("SET fencecache.is_own_write = on")
        wait_until(lambda: cleanup.execute(FOLD_SQL) and database.run_sql(FOLDED_QUERY), "the fold")
    version = read_version(cluster)

    database.run_sql("UPDATE product SET title = 'Chair'")

    assert read_version(cluster) > version


@expect_failure("the functions that detect a replaced function can be replaced too", is_race=True)
def test_version_rises_after_replacement_of_checking_functions(database: Database, cluster: Cluster) -> None:
    install_table(database, cluster)
    start_cluster(database, cluster)
    database.run_sql(REPLACEMENT_SQL)
    version = read_version(cluster)

    database.run_sql(f"{UPDATE_SQL}; DELETE FROM fencecache.outbox WHERE transaction_id = pg_current_xact_id()")

    assert read_version(cluster) > version


@expect_failure("listing_summary has no trigger for inserts", is_race=True)
def test_listing_has_true_count_after_foreign_insert(directory: Path, database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY, shelf int); CREATE INDEX ON product (shelf)")
    views_file = directory / "views.json"
    views_file.write_text(json.dumps({"views": VIEWS}))
    cluster.run_command("postgres", "install", "--url", database.url, "--views", views_file)
    cluster.start_nodes("--postgres-url", database.url)
    wait_until(lambda: database.run_sql(STATE_QUERY) == [("current",)], "the listing")

    database.run_sql("INSERT INTO fencecache.listing_summary (item_count, key) VALUES (5, 'listing:7:')")

    assert read_value(cluster.connect_gateway(), "listing:7:count") == b"0"
