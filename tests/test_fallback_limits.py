"""What the applications' database fallback cannot detect; see journal/bugs/fallback-ignored-origin-refusals.md."""

from contextlib import suppress
from pathlib import Path

import psycopg
from harness import Cluster, Database, expect_failure


@expect_failure("without a running origin, a primary cannot see that another server was promoted")
def test_fallback_refuses_replaced_primary(directory: Path, database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY, title text); INSERT INTO product VALUES (1, 'Lamp')")
    cluster.run_command("postgres", "install", "--url", database.url, "--table=product", "--failover=fenced")
    standby = Database(directory / "standby")
    database.run_program(
        "pg_basebackup", "--checkpoint=fast", "--no-sync", "--write-recovery-conf", "--pgdata", standby.directory)
    try:
        standby.start_server()
        standby.run_program("pg_ctl", "promote")
        standby.run_sql("UPDATE product SET title = 'Desk'")

        with suppress(psycopg.errors.ObjectNotInPrerequisiteState):
            assert b"Desk" in database.run_sql("SELECT fencecache.read_values('{product:1}', 1)")[0][0]
    finally:
        standby.run_program("pg_ctl", "stop", "--mode=immediate", check=False)
