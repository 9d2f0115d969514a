import urllib.error
from pathlib import Path

import pytest
from harness import Cluster, Database
from harness.polling import wait_until
from test_spring import Browser, run_shop

OPTION = "--fencecache.max-fallback-reads=1"


def test_shop_starts_and_serves_while_the_cache_is_down(directory: Path, database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY, edit_count int); INSERT INTO product VALUES (1, 0)")
    database.serve_table("product", cluster)
    cluster.run_command("down")

    options = [OPTION, "--fencecache.cookie.mode=writers-only"]
    with run_shop("StreamingShop", directory, database, cluster, *options, timeout_s=1) as shop_url:
        seller = Browser(shop_url)
        with seller.open_response("/count") as response:
            assert (response.read(), response.headers["Set-Cookie"]) == (b"0", None)
        seller.fetch_number("/edit")
        assert seller.fetch_number("/count") == 1

        # While this transaction holds the only lock, just the cache can answer.
        with database.open_session() as session, session.transaction():
            session.execute("SELECT fencecache.read_values('{}', 1)")
            with pytest.raises(urllib.error.HTTPError, match="503"):
                seller.fetch_number("/count")
            cluster.run_command("up")
            assert wait_until(lambda: seller.fetch_number("/count"), "the cache answers") == 1


def test_fallback_affects_no_other_read_and_no_transaction(
    directory: Path, database: Database, cluster: Cluster
) -> None:
    database.run_sql("""
        CREATE TABLE product (id int PRIMARY KEY, edit_count int); INSERT INTO product VALUES (1, 0);
        CREATE TABLE seller (id int PRIMARY KEY)""")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "seller")
    database.serve_table("product", cluster)
    database.run_sql("ALTER TABLE seller DISABLE TRIGGER fencecache_record_write")

    with run_shop("TransactionalShop", directory, database, cluster, OPTION, timeout_s=10) as shop_url:
        # The fallback has no capacity, and the cache serves every table but seller.
        with database.open_session() as session, session.transaction():
            session.execute("SELECT fencecache.read_values('{}', 1)")
            for _ in range(20):
                assert Browser(shop_url).fetch_number("/count-after?key=seller:1") == 0

        cluster.run_command("down")
        database.run_sql("UPDATE product SET edit_count = 1")
        wait_until(lambda: Browser(shop_url).fetch_number("/count") == 1, "the fallback answers")
        assert Browser(shop_url).fetch_number("/aborted-edit") == 1
    assert database.run_sql("SELECT edit_count FROM product") == [(1,)]
