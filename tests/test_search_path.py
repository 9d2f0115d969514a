from harness import Cluster, Database


def test_reads_table_whose_index_function_needs_search_path(database: Database, cluster: Cluster) -> None:
    database.run_sql("""
        CREATE EXTENSION unaccent;
        CREATE FUNCTION remove_accents(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT unaccent($1)';
        CREATE TABLE product (id int PRIMARY KEY, title text);
        CREATE INDEX ON product (remove_accents(title));
        INSERT INTO product VALUES (1, 'Lamp')""")
    database.serve_table("product", cluster)

    assert "Lamp" in cluster.run_command("get", "product:1", check=False).stdout
