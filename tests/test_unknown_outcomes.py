"""Commits whose fate their caller does not learn."""

import subprocess
from pathlib import Path

import pytest
from harness import FENCECACHE, Cluster, Database, expect_failure, wait_until
from harness.shops import Browser
from test_java_client import LAUNCH_SCRIPT
from test_user_sessions import EDIT, Shop, start_shop  # noqa: F401


@expect_failure("the database remembers dropped request ids by their writers' clocks")
def test_repeat_is_cancelled_although_another_writer_has_fast_clock(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY)")
    cluster.run_command("postgres", "install", "--url", database.url, "--table=product")
    cluster.start_nodes("--postgres-url", database.url, "--no-authentication")
    seeds = [f"{node['host']}:{node['port']}" for node in cluster.list_nodes("cache")]
    # The cleanup leaves this range after the ids of a writer whose clock is 20 minutes fast have expired.
    database.run_sql("""
        UPDATE fencecache.forgotten_request
           SET generated_seconds = int8multirange(int8range(0, extract(epoch FROM now())::bigint + 600))""")

    program = Path(__file__).parent / "programs/RepeatedCommit.java"
    output = subprocess.check_output(
        ["bash", "-c", LAUNCH_SCRIPT, "java", str(program), *seeds], cwd=FENCECACHE.parent, text=True, timeout=300)

    assert output.strip() == "CommitCancelledException"


@expect_failure("the commit cookie names no history")
@pytest.mark.parametrize("framework", ["express"])
def test_user_is_told_of_lost_commit_that_no_read_followed(shop: Shop) -> None:
    shop.database.run_program("pg_dump", "--format=custom", "--file=all.dump")
    user = Browser()
    EDIT(shop, user)
    shop.cluster.run_command("down")
    shop.database.run_program("pg_restore", "--clean", "--single-transaction", "--dbname=postgres", "all.dump")
    shop.cluster.run_command("up")
    wait_until(lambda: Browser().send_request(shop.port_a, "/plain/read", "POST").text == "0", "A has recovered")

    assert user.send_request(shop.port_a, "/plain/read").status == 503
