"""Permits on PostgreSQL tables whose writes have effects on other rows."""

import redis
from harness import Cluster, Database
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
