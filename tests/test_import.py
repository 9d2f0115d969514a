from harness import Cluster, Database

SCHEMA = """
CREATE TABLE product (id int PRIMARY KEY, sku int, EXCLUDE (sku WITH =));
CREATE FUNCTION lock_id() RETURNS trigger LANGUAGE plpgsql AS
  'BEGIN PERFORM pg_advisory_xact_lock(NEW.id, generate_series(1, 2)); RETURN NEW; END';
CREATE TRIGGER lock_id BEFORE INSERT ON product FOR EACH ROW EXECUTE FUNCTION lock_id()
"""


def test_file_with_late_exclusion_violation_changes_nothing(database: Database, cluster: Cluster) -> None:
    database.run_sql(SCHEMA)
    database.serve_table("product", cluster)
    text = "id,sku\n" + "".join(f"{row_id},{row_id % 4000}\n" for row_id in range(4001))

    result = cluster.run_command("import", "-", "--key-prefix=product:", "--timeout=60", check=False, input_text=text)

    assert "line 4002" in result.stderr and "product_sku_excl" in result.stderr
    assert database.run_sql("SELECT count(*) FROM product") == [(0,)]
