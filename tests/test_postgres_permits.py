"""Permits on PostgreSQL tables whose writes have effects on other rows."""

import pytest
import redis
from harness import Cluster, Database, expect_failure
from harness.gateway import delete_row, draw_permit, put_value
from test_promotion import retry_call


def test_cascade_of_delayed_delete_keeps_later_edit(database: Database, cluster: Cluster) -> None:
    database.run_sql("""
        CREATE TABLE category (id int PRIMARY KEY, parent_id int REFERENCES category ON DELETE CASCADE);
        INSERT INTO category VALUES (1, NULL)""")
    database.serve_table("category", cluster)
    connection = cluster.connect_gateway()
    delayed_permit = draw_permit(connection)
    put_value(connection, "category:2", '{"parent_id": 1}')

    def delete_category(gateway: redis.Redis) -> None:
        try:
            delete_row(gateway, "category:1", delayed_permit)
        except redis.ResponseError as error:
            if not str(error).startswith("SUPERSEDED"):
                raise

    retry_call(cluster, delete_category)

    assert database.run_sql("SELECT id FROM category WHERE id = 2") == [(2,)]


@pytest.mark.parametrize("constraint, delete_sql", [
    pytest.param("UNIQUE", "DELETE FROM label", id="unique"),
    pytest.param("", "DELETE FROM label", id="plain",
                 marks=expect_failure("only a unique index relates rows with two primary keys")),
    pytest.param("UNIQUE", """
        ALTER TABLE label DROP CONSTRAINT label_product_id_key; DELETE FROM label;
        ALTER TABLE label ADD UNIQUE (product_id)""", id="recreated",
                 marks=expect_failure("no round sees the table without its index", is_race=True)),
])
def test_trigger_of_delayed_write_keeps_later_delete(
    database: Database, cluster: Cluster, constraint: str, delete_sql: str
) -> None:
    database.run_sql(f"""
        CREATE TABLE product (id int PRIMARY KEY, price int);
        CREATE TABLE label (id serial PRIMARY KEY, product_id int {constraint});
        CREATE FUNCTION add_label() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          INSERT INTO label (product_id) SELECT NEW.id WHERE NOT EXISTS (SELECT FROM label WHERE product_id = NEW.id);
          RETURN NULL;
        END $$;
        CREATE TRIGGER add_label AFTER INSERT OR UPDATE ON product FOR EACH ROW EXECUTE FUNCTION add_label();
        INSERT INTO product VALUES (1, 100)""")
    cluster.run_command("postgres", "install", "--url", database.url, "--table=label")
    database.serve_table("product", cluster)
    delayed_permit = draw_permit(cluster.connect_gateway())
    database.run_sql(delete_sql)

    def update_product(gateway: redis.Redis) -> None:
        try:
            gateway.execute_command("DB.PUT", "product:1", '{"price": 90}', "PERMIT", delayed_permit)
        except redis.ResponseError as error:
            if not str(error).startswith("SUPERSEDED"):
                raise

    retry_call(cluster, update_product)

    assert database.run_sql("TABLE label") == []
