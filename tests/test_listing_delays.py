"""What the maintenance of a listing costs its readers, and those of other views."""

import contextlib
import json
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
import redis
from harness import Cluster, Database, expect_failure, wait_until

VIEWS = {"listing": {"table": "product", "list": True, "key": [], "columns": ["id"], "page_size": 20}}
STATE_QUERY = "SELECT state FROM fencecache.listing"


@pytest.fixture
def delayed_listing(directory: Path, database: Database, cluster: Cluster) -> Iterator[None]:
    """Serves a current listing whose next step does not end, like that of a large change."""
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY); CREATE TABLE shop (id int PRIMARY KEY)")
    views_file = directory / "views.json"
    views_file.write_text(json.dumps({"views": VIEWS}))
    cluster.run_command("postgres", "install", "--url", database.url, "--views", views_file)
    database.serve_table("shop", cluster)
    wait_until(lambda: database.run_sql(STATE_QUERY) == [("current",)], "listing")
    with database.open_session() as session:
        session.execute("SELECT pg_advisory_lock('fencecache.listing_progress'::regclass::int, hashtext('listing:'))")
        yield


@expect_failure("every invalidation of a source table rebuilds the listing")
@pytest.mark.usefixtures("delayed_listing")
def test_listing_stays_cached_across_migration_that_changes_no_item(database: Database) -> None:
    fingerprint_query = "SELECT fingerprint_id FROM fencecache.cached_table WHERE key_prefix = 'listing:'"
    old_fingerprint = database.run_sql(fingerprint_query)

    database.run_sql("VACUUM FULL product")

    wait_until(lambda: database.run_sql(fingerprint_query) != old_fingerprint, "round")
    assert database.run_sql(STATE_QUERY) == [("current",)]


@expect_failure("a probe has one position for all views, so it waits for each listing's step", is_race=True)
@pytest.mark.usefixtures("delayed_listing")
def test_sync_before_read_of_other_table_waits_for_no_step(database: Database, cluster: Cluster) -> None:
    connection = cluster.connect_gateway()
    database.run_sql("INSERT INTO product VALUES (1)")
    start_time = time.monotonic()

    with contextlib.suppress(redis.ResponseError):
        connection.execute_command("DB.SYNC")

    assert time.monotonic() - start_time < 0.05


@expect_failure("a transaction's first changes are in no segment")
@pytest.mark.parametrize("rollback_sql", ["ROLLBACK", "ROLLBACK TO load; COMMIT"])
def test_round_skips_changes_of_small_aborted_load(
    directory: Path, database: Database, cluster: Cluster, rollback_sql: str
) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY)")
    views_file = directory / "views.json"
    views_file.write_text(json.dumps({"views": VIEWS}))
    cluster.run_command("postgres", "install", "--url", database.url, "--views", views_file)
    with database.open_session() as session:
        session.execute("SET fencecache.is_own_write = on; UPDATE fencecache.listing SET state = 'current'")
        session.execute("BEGIN; SAVEPOINT load; INSERT INTO product SELECT generate_series(1, 40)")
        session.execute(rollback_sql)

        session.execute("BEGIN; SET LOCAL enable_seqscan = off; SELECT fencecache.list_outdated_listings()")

        visited_count_query = "SELECT pg_stat_get_xact_tuples_returned('fencecache.listing_change_order'::regclass)"
        assert session.execute(visited_count_query).fetchone() == (0,)


@expect_failure("only the dead outbox rows of a whole transaction that a batch lists as open are skipped")
@pytest.mark.parametrize("rollback_sql", ["ROLLBACK", "ROLLBACK TO load; COMMIT"])
def test_round_skips_writes_of_small_aborted_load(database: Database, cluster: Cluster, rollback_sql: str) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY)")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")
    database.run_sql("SELECT fencecache.append_batch(0, 0)")
    with database.open_session() as session:
        session.execute("BEGIN; SAVEPOINT load; INSERT INTO product SELECT generate_series(1, 40)")
        session.execute(rollback_sql)

        session.execute("BEGIN; SET LOCAL enable_seqscan = off")
        session.execute("SELECT fencecache.append_batch(history_id, position) FROM fencecache.batch")

        visited_count_query = "SELECT pg_stat_get_xact_tuples_returned('fencecache.outbox_order'::regclass)"
        assert session.execute(visited_count_query).fetchone() == (0,)
