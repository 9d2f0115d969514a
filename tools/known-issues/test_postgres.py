from deployment import Cluster, Database, expect_failure


@expect_failure("the dump has the trigger, but not its function")
def test_dump_of_one_table_restores_in_one_transaction(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY)")
    database.run_sql("CREATE DATABASE copy")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")
    database.run_program("pg_dump", "--format=custom", "--table=product", "--file=product.dump")

    result = database.run_program("pg_restore", "--single-transaction", "--dbname=copy", "product.dump", check=False)

    assert "fencecache" not in result.stderr
    result.check_returncode()
