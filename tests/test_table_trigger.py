import psycopg
from harness import Cluster, Database


def test_repeatable_read_inserts_key_that_was_deleted_after_its_snapshot(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY); INSERT INTO product VALUES (1)")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")

    with psycopg.connect(database.url.removeprefix("jdbc:")) as application:
        application.execute("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
        application.execute("SELECT 1")
        database.run_sql("DELETE FROM product")
        application.execute("INSERT INTO product VALUES (1)")

    assert database.run_sql("SELECT id FROM product") == [(1,)]
