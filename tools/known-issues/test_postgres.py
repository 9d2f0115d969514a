import redis
from deployment import Cluster, Database, expect_failure


@expect_failure("commits always run as READ COMMITTED")
def test_commit_has_default_isolation_of_database(database: Database, cluster: Cluster) -> None:
    database.run_sql("ALTER DATABASE postgres SET default_transaction_isolation = serializable")
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY, note text DEFAULT current_setting('transaction_isolation'))")
    database.serve_table("product", cluster)

    cluster.connect_gateway().execute_command("DB.PUT", "product:1", "{}")

    assert database.run_sql("SELECT note FROM product") == [("serializable",)]


@expect_failure("the dump has the trigger, but not its function")
def test_dump_of_one_table_restores_in_one_transaction(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY)")
    database.run_sql("CREATE DATABASE copy")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")
    database.run_program("pg_dump", "--format=custom", "--table=product", "--file=product.dump")

    result = database.run_program("pg_restore", "--single-transaction", "--dbname=copy", "product.dump", check=False)

    assert "fencecache" not in result.stderr
    result.check_returncode()


@expect_failure("a commit makes all deferred triggers immediate before it ends")
def test_deferred_trigger_can_rely_on_another_deferred_trigger(database: Database, cluster: Cluster) -> None:
    database.run_sql("""
        CREATE TABLE product (id int PRIMARY KEY);
        CREATE TABLE parent (id int PRIMARY KEY);
        CREATE TABLE child (id int);
        CREATE FUNCTION check_parent() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN ASSERT EXISTS (SELECT FROM parent WHERE id = NEW.id), ''no parent''; RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER check_parent AFTER INSERT ON child INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION check_parent();
        CREATE FUNCTION insert_rows() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN INSERT INTO child VALUES (NEW.id); INSERT INTO parent VALUES (NEW.id); RETURN NULL; END';
        CREATE CONSTRAINT TRIGGER insert_rows AFTER INSERT ON product INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION insert_rows()""")
    database.serve_table("product", cluster)

    try:
        cluster.connect_gateway().execute_command("DB.PUT", "product:1", "{}")
    except redis.ResponseError as error:
        assert "no parent" not in str(error)
        raise
