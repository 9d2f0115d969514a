"""What one change to many tables costs the round for which the callers of all tables wait."""

from harness import Cluster, Database, expect_failure

TABLES = [f"shard{index}" for index in range(300)]
ROUND_SQL = """
SELECT fencecache.append_batch(history_id, position)
  FROM (SELECT * FROM fencecache.batch ORDER BY position DESC LIMIT 1) head"""


@expect_failure("one round stores the fingerprint of every changed table")
def test_round_leaves_some_of_many_changed_tables_to_later_rounds(database: Database, cluster: Cluster) -> None:
    database.run_sql(";".join(f"CREATE TABLE {table} (id int PRIMARY KEY)" for table in TABLES))
    cluster.run_command("postgres", "install", "--url", database.url, *(f"--table={table}" for table in TABLES))
    database.run_sql("SELECT fencecache.append_batch(0, 0)")
    fingerprint_query = "SELECT fingerprint_id FROM fencecache.cached_table"
    old_ids = set(database.run_sql(fingerprint_query))
    database.run_sql(f"GRANT SELECT ON {', '.join(TABLES)} TO PUBLIC")

    database.run_sql(ROUND_SQL)

    assert len(set(database.run_sql(fingerprint_query)) - old_ids) < len(TABLES)
