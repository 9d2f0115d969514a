import contextlib
import time
from pathlib import Path

import redis
from harness import Cluster, Database, expect_failure


@expect_failure("without the event trigger, the new connection may be a copy of a promoted standby", is_race=True)
def test_reads_resume_after_restart_of_unlisted_standby(directory: Path, database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE ROLE shop LOGIN IN ROLE pg_read_all_stats; ALTER DATABASE postgres OWNER TO shop;"
                     " SET ROLE shop; CREATE TABLE product (id int PRIMARY KEY); INSERT INTO product VALUES (1)")
    owner_url = database.url.replace("user=postgres", "user=shop")
    cluster.run_command("postgres", "install", "--url", owner_url, "--table", "product")
    cluster.start_nodes("--postgres-url", owner_url)
    standby = Database(directory / "standby")
    database.run_program(
        "pg_basebackup", "--checkpoint=fast", "--no-sync", "--write-recovery-conf", "--pgdata", standby.directory)
    value = None
    try:
        standby.start_server()
        wait_for_standby_record(database)
        standby.stop_server()
        standby.start_server()

        for _ in range(3):
            with contextlib.suppress(redis.ResponseError):
                value = cluster.connect_gateway().get("product:1")
    finally:
        standby.run_program("pg_ctl", "stop", "--mode=immediate", check=False)

    assert value is not None


def wait_for_standby_record(database: Database) -> None:
    deadline = time.monotonic() + 120
    while not database.run_sql("TABLE fencecache.unlisted_standby"):
        if time.monotonic() > deadline:
            raise TimeoutError("no origin recorded the standby within timeout=120s")
        time.sleep(0.1)
