import json
from pathlib import Path

from harness import Cluster, Database
from harness.gateway import delete_row, draw_permit, put_value

VIEWS = {"shelf": {"table": "product", "key": ["shelf"], "columns": ["title"], "list": True}}


def test_serves_table_whose_index_function_needs_search_path(
    database: Database, cluster: Cluster, directory: Path
) -> None:
    database.run_sql("""
        CREATE EXTENSION unaccent;
        CREATE FUNCTION remove_accents(text) RETURNS text LANGUAGE sql IMMUTABLE AS 'SELECT unaccent($1)';
        CREATE TABLE product (id int PRIMARY KEY, shelf int, title text);
        CREATE INDEX ON product (remove_accents(title));
        CREATE INDEX ON product (shelf);
        INSERT INTO product VALUES (1, 7, 'Lamp')""")
    views_file = directory / "views.json"
    views_file.write_text(json.dumps({"views": VIEWS}))
    cluster.run_command("postgres", "install", "--url", database.url, "--views", views_file)
    database.serve_table("product", cluster)
    connection = cluster.connect_gateway()

    def replace_index() -> None:
        """A session parses the function only for its first query after this."""
        database.run_sql("REINDEX INDEX CONCURRENTLY product_remove_accents_idx")

    for key in ["product:1", "shelf:7"]:
        replace_index()
        assert "Lamp" in cluster.run_command("get", key).stdout
    replace_index()
    connection.execute_command(
        "DB.COMMIT", draw_permit(connection), "PUT", "product:2", '{"shelf":7,"title":"Desk"}', "IFVERSION", 0,
        "DELETE", "product:9")
    replace_index()
    put_value(connection, "product:3", '{"shelf":8}')
    replace_index()
    delete_row(connection, "product:1")

    assert json.loads(connection.get("shelf:7")) == [{"title": "Desk"}]
    cluster.run_command("warm")
