import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import redis
from harness import Cluster, Database, expect_failure
from harness.gateway import put_value


@expect_failure("a permit yields to every later edit of a row that its trigger writes", is_race=True)
def test_repeated_slow_commit_succeeds_beside_other_writer(database: Database, cluster: Cluster) -> None:
    database.run_sql("""
        CREATE TABLE product (id int PRIMARY KEY, edit_count int); INSERT INTO product VALUES (0, 0);
        CREATE FUNCTION count_edit() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          PERFORM pg_sleep(4); UPDATE product SET edit_count = edit_count + 1 WHERE id = 0; RETURN NULL; END $$;
        CREATE TRIGGER count_edit AFTER INSERT ON product FOR EACH ROW WHEN (NEW.id = 2)
          EXECUTE FUNCTION count_edit()""")
    database.serve_table("product", cluster)
    connection = cluster.connect_gateway()
    put_value(connection, "product:1", "{}")
    stop_event = threading.Event()

    def update_counter() -> None:
        while not stop_event.wait(0.2):
            database.run_sql("UPDATE product SET edit_count = edit_count + 1 WHERE id = 0")

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(update_counter)
        try:
            for _ in range(4):
                with contextlib.suppress(redis.ResponseError):
                    put_value(connection, "product:2", "{}")
        finally:
            stop_event.set()
        writer.result()

    assert database.run_sql("SELECT id FROM product WHERE id = 2") == [(2,)]
