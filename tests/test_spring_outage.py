"""What a Spring application with a fallback answers when the cache or the database is not usable."""

import contextlib
import copy
import json
import time
import urllib.error
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from harness import Cluster, Database, wait_until
from test_spring import Browser, run_shop

STALENESS_BOUND_S = 5
SCHEMA_SQL = "CREATE TABLE product (id int PRIMARY KEY, edit_count int); INSERT INTO product VALUES (1, 0)"
# The grants of docs/spring.md.
ROLE_SQL = """
CREATE ROLE app LOGIN;
GRANT SELECT ON product TO app;
GRANT USAGE ON SCHEMA fencecache TO app;
GRANT SELECT ON fencecache.value_query, fencecache.source_table TO app"""


def test_fallback_of_ordinary_role_is_healthy_and_explains_refusal(
    directory: Path, database: Database, cluster: Cluster
) -> None:
    database.run_sql(SCHEMA_SQL)
    database.serve_table("product", cluster)
    database.run_sql(ROLE_SQL)
    cluster.run_command("down")
    app_database = copy.copy(database)
    app_database.url = database.url.replace("user=postgres", "user=app")
    options = ["--server.error.include-message=always", "--management.endpoint.health.show-details=always"]

    with open_shop(directory, app_database, cluster, *options) as browser:
        wait_until(lambda: browser.fetch_number("/count") == 0, "the fallback answers")
        status, health = fetch_json(browser, "/actuator/health")
        assert (status, health["components"]["fencecache"]["details"]["fallback"]) == (200, "active")

        database.run_sql("ALTER TABLE product ALTER id TYPE text USING 'p' || id")
        wait_until(lambda: "postgres install" in fetch_json(browser, "/count")[1]["message"], "the refusal's reason")
        assert fetch_json(browser, "/count")[0] == 503


@pytest.fixture(name="user_with_lost_commit")
def lose_commit_during_outage(directory: Path, database: Database, cluster: Cluster) -> Iterator[Browser]:
    """The user has read from the cache a count of 1, which a restore has reverted to 0."""
    database.run_sql(SCHEMA_SQL)
    database.serve_table("product", cluster)
    database.run_program("pg_dump", "--format=custom", "--file=all.dump")
    database.run_sql("UPDATE product SET edit_count = 1")
    with open_shop(directory, database, cluster) as browser:
        with exhaust_fallback(database):
            wait_until(lambda: browser.fetch_number("/count") == 1, "the cache has the edit")
        cluster.run_command("down")
        database.run_program("pg_restore", "--clean", "--single-transaction", "--dbname=postgres", "all.dump")
        wait_until(lambda: Browser(browser.shop_url).fetch_number("/count") == 0, "the fallback answers")
        yield browser


def test_fallback_reports_lost_commit(user_with_lost_commit: Browser) -> None:
    status, body = fetch_json(user_with_lost_commit, "/count")

    assert (status, body["exception"].rpartition(".")[2]) == (503, "HistoryChangedException")
    assert user_with_lost_commit.fetch_number("/count") == 0


def test_cache_reports_commit_that_was_lost_during_fallback(
    user_with_lost_commit: Browser, database: Database, cluster: Cluster
) -> None:
    def fetch_exception_name() -> str:
        status, body = fetch_json(user_with_lost_commit, "/count")
        return "" if status == 200 else body["exception"]

    with exhaust_fallback(database):
        assert fetch_exception_name().endswith("OverloadedException")
        cluster.run_command("up")

        wait_until(lambda: fetch_exception_name().endswith("HistoryChangedException"), "the report of the loss")
        assert wait_until(lambda: [user_with_lost_commit.fetch_number("/count")], "the cache answers") == [0]


def test_fallback_refuses_primary_whose_standby_was_promoted(
    directory: Path, database: Database, cluster: Cluster
) -> None:
    database.run_sql(SCHEMA_SQL)
    cluster.run_command("postgres", "install", "--url", database.url, "--table=product", "--failover=fenced")
    standby = Database(directory / "standby")
    database.run_program(
        "pg_basebackup", "--checkpoint=fast", "--no-sync", "--write-recovery-conf", "--pgdata", standby.directory)
    standby.start_server()
    try:
        cluster.start_nodes(
            "--postgres-url", database.url, "--postgres-replica-url", standby.url,
            "--asynchronous-standbys=accept_loss")
        with open_shop(directory, database, cluster) as browser:
            standby.run_program("pg_ctl", "promote")
            standby.run_sql("UPDATE product SET edit_count = 1")
            time.sleep(STALENESS_BOUND_S)

            assert all(fetch_json(browser, "/count") != (200, 0) for _ in range(5))
    finally:
        standby.stop_server()


@contextlib.contextmanager
def open_shop(directory: Path, database: Database, cluster: Cluster, *options: str) -> Iterator[Browser]:
    with run_shop(
        "StreamingShop", directory, database, cluster, "--fencecache.max-fallback-reads=1",
        "--server.error.include-exception=true", *options, timeout_s=1
    ) as shop_url:
        yield Browser(shop_url)


@contextlib.contextmanager
def exhaust_fallback(database: Database) -> Iterator[None]:
    """Holds the fallback's only lock, so that just the cache can answer."""
    with database.open_session() as session, session.transaction():
        session.execute("SELECT fencecache.read_values('{}', 1)")
        yield


def fetch_json(browser: Browser, path: str) -> tuple[int, Any]:
    try:
        response = browser.open_response(path)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, json.load(response)
