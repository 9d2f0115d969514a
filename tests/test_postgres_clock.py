import contextlib

import redis
from harness import Cluster, Database, expect_failure
from harness.gateway import put_value

# Replaces clock_timestamp() in this database. Every transaction sees a sequence's value at once.
CLOCK_SQL = """
CREATE SEQUENCE public.clock_lag_s MINVALUE 0;
ALTER FUNCTION pg_catalog.clock_timestamp RENAME TO read_system_clock;
CREATE FUNCTION pg_catalog.clock_timestamp() RETURNS timestamptz LANGUAGE sql
  AS 'SELECT read_system_clock() - make_interval(secs => last_value) FROM public.clock_lag_s'
"""
TABLE_SQL = """
CREATE TABLE product (id int PRIMARY KEY, title text); INSERT INTO product VALUES (0, 'initial');
CREATE FUNCTION overwrite_title() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
  WHILE NOT EXISTS (SELECT FROM product WHERE title = 'later') LOOP PERFORM pg_sleep(0.1); END LOOP;
  PERFORM setval('clock_lag_s', floor(extract(epoch FROM read_system_clock() - now()))::bigint - 1);
  UPDATE product SET title = 'abandoned' WHERE id = 0;
  RETURN NULL;
END $$;
CREATE TRIGGER overwrite_title AFTER INSERT ON product FOR EACH ROW WHEN (NEW.id = 2) EXECUTE FUNCTION overwrite_title()
"""


@expect_failure(
    "the attempt's deadline is a time of the server's wall clock, which steps back by less than its run time",
    is_race=True)
def test_timed_out_commit_keeps_later_write_after_backward_clock_step(database: Database, cluster: Cluster) -> None:
    database.run_sql(CLOCK_SQL)
    database.run_sql(TABLE_SQL)
    database.serve_table("product", cluster)
    with contextlib.suppress(redis.ResponseError):
        put_value(cluster.connect_gateway(), "product:2", "{}")

    database.run_sql("UPDATE product SET title = 'later' WHERE id = 0")
    # Waits until the attempt's transaction has ended.
    database.run_sql("DO 'BEGIN LOCK TABLE product IN SHARE MODE; END'")

    assert database.run_sql("SELECT title FROM product WHERE id = 0") == [("later",)]
