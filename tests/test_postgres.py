import psycopg
from harness import Cluster, Database, expect_failure
from harness.gateway import put_value


@expect_failure("the dump has the trigger, but not its function")
def test_dump_of_one_table_restores_in_one_transaction(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY)")
    database.run_sql("CREATE DATABASE copy")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")
    database.run_program("pg_dump", "--format=custom", "--table=product", "--file=product.dump")

    result = database.run_program("pg_restore", "--single-transaction", "--dbname=copy", "product.dump", check=False)

    assert "fencecache" not in result.stderr
    result.check_returncode()


@expect_failure("the commit holds a predicate lock on an index page of the outbox")
def test_serializable_commit_does_not_abort_earlier_reader(database: Database, cluster: Cluster) -> None:
    database.run_sql("ALTER DATABASE postgres SET default_transaction_isolation = serializable")
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY); CREATE TABLE seller (id int PRIMARY KEY)")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "seller")
    database.serve_table("product", cluster)

    try:
        with psycopg.connect(database.url.removeprefix("jdbc:")) as application:
            application.execute("SELECT FROM product")
            put_value(cluster.connect_gateway(), "product:1", "{}")
            application.execute("INSERT INTO seller VALUES (1)")
    except psycopg.errors.SerializationFailure:
        pass

    assert database.run_sql("SELECT id FROM seller") == [(1,)]
