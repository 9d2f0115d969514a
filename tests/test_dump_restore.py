"""The restore of a dump that has an administrator's own event trigger."""

import pytest
from harness import Cluster, Database, expect_failure
from test_promotion import install_table, retry_command

AUDIT_SQL = """
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA pg_catalog TO pg_monitor;
CREATE TABLE ddl_log (tag text);
CREATE FUNCTION log_ddl() RETURNS event_trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO {} VALUES (TG_TAG); END';
CREATE EVENT TRIGGER log_ddl ON ddl_command_end EXECUTE FUNCTION log_ddl()"""


@pytest.mark.parametrize("table_name", ["public.ddl_log", pytest.param("ddl_log", marks=expect_failure(
    "the refresh of restore_marker follows the event triggers, and fires them with an empty search_path"))])
def test_restored_dump_with_audit_trigger_and_catalog_grant_is_served(
        database: Database, cluster: Cluster, table_name: str) -> None:
    install_table(database, cluster)
    database.run_sql(AUDIT_SQL.format(table_name))
    database.run_program("pg_dump", "--file=dump.sql")
    database.run_sql("DROP FUNCTION log_ddl CASCADE; DROP SCHEMA fencecache CASCADE; DROP TABLE product, ddl_log")

    result = database.run_program("psql", "-1", "--set=ON_ERROR_STOP=1", "--file=dump.sql", check=False)

    assert result.returncode == 0, result.stderr
    cluster.start_nodes("--postgres-url", database.url)
    assert retry_command(cluster, "GET", "product:1") == b'{"id":1,"title":"Lamp"}'
