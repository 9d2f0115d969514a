import pytest
import redis
from harness import Cluster, Database
from harness.gateway import put_value
from test_promotion import retry_call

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
CREATE TRIGGER overwrite_title AFTER UPDATE ON product FOR EACH ROW WHEN (NEW.title = 'blocked')
  EXECUTE FUNCTION overwrite_title()
"""


@pytest.mark.parametrize("has_permit", [True, False])
def test_timed_out_commit_keeps_later_write_after_backward_clock_step(
    database: Database, cluster: Cluster, has_permit: bool
) -> None:
    database.run_sql(CLOCK_SQL)
    database.run_sql(TABLE_SQL)
    database.serve_table("product", cluster)
    connection = cluster.connect_gateway()
    version = retry_call(cluster, lambda gateway: put_value(gateway, "product:2", '{"title":"initial"}'))
    with pytest.raises(redis.ResponseError):
        if has_permit:
            put_value(connection, "product:2", '{"title":"blocked"}')
        else:
            connection.execute_command("DB.PUT", "product:2", '{"title":"blocked"}', "IFVERSION", version)

    database.run_sql("UPDATE product SET title = 'later' WHERE id = 0")
    # Waits until the attempt's transaction has ended.
    database.run_sql("DO 'BEGIN LOCK TABLE product IN SHARE MODE; END'")

    assert database.run_sql("SELECT title FROM product WHERE id = 0") == [("later",)]
