"""A view that has a few keys with very many rows."""

import json
import time
from pathlib import Path

import pytest
from harness import Cluster, Database, expect_failure
from test_promotion import retry_command

SLOW_KEY_COUNT = 4
# A table that is slow twice within 10 s gets its own queue.
SLOW_KEY_INTERVAL_S = 11
SCHEMA_SQL = f"""
CREATE TABLE brand AS SELECT generate_series(0, {SLOW_KEY_COUNT}) AS id;
ALTER TABLE brand ADD PRIMARY KEY (id);
CREATE TABLE product (LIKE brand INCLUDING ALL);
INSERT INTO product TABLE brand;
CREATE TABLE review AS
  SELECT product_id, 1.5 AS score FROM generate_series(1, {SLOW_KEY_COUNT}) product_id, generate_series(1, 500000);
CREATE INDEX ON review (product_id);
ANALYZE"""
VIEWS = {"card": {
    "table": "product", "aggregate": {"reviews": {"table": "review", "on": ["product_id"], "avg": ["score"]}}}}


@pytest.mark.slow
@expect_failure("one statement reads the queued misses of all tables that have not been slow", is_race=True)
def test_occasional_slow_key_delays_no_miss_of_other_table(
        directory: Path, database: Database, cluster: Cluster) -> None:
    database.run_sql(SCHEMA_SQL)
    views_file = directory / "views.json"
    views_file.write_text(json.dumps({"views": VIEWS}))
    cluster.run_command("postgres", "install", "--url", database.url, "--views", views_file)
    database.serve_table("brand", cluster)
    connection = cluster.connect_gateway().connection_pool.make_connection()

    for row_id in range(1, SLOW_KEY_COUNT + 1):
        time.sleep(SLOW_KEY_INTERVAL_S)
        for index in range(20):
            retry_command(cluster, "MGET", f"brand:-{row_id}{index}", f"card:-{row_id}{index}")
        connection.connect()
        pipeline = connection.pack_commands([("GET", f"brand:{row_id}"), ("GET", f"card:{row_id}")])
        start_s = time.monotonic()
        connection.send_packed_command(pipeline)
        connection.read_response()
        fast_key_s = time.monotonic() - start_s
        connection.read_response()
        slow_key_s = time.monotonic() - start_s

        assert fast_key_s < slow_key_s / 2
