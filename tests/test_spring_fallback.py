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

    with run_shop("StreamingShop", directory, database, cluster, OPTION, timeout_s=1) as shop_url:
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
