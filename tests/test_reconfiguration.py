import json
import time

import redis
from harness import Cluster, Database
from harness.gateway import draw_permit, put_value

TABLE_SQL = "CREATE TABLE product (id int PRIMARY KEY, title text)"


def test_permit_commits_once_across_reinstallation(database: Database, cluster: Cluster) -> None:
    database.run_sql(TABLE_SQL)
    database.serve_table("product", cluster)
    permit = draw_permit(cluster.connect_gateway())
    assert commit_title(cluster, "Lamp", permit)
    database.run_sql("UPDATE product SET title = 'Desk'")
    for command in ("uninstall", "install"):
        cluster.run_command("postgres", command, "--url", database.url, "--table", "product")

    commit_title(cluster, "Lamp", permit)

    assert database.run_sql("SELECT title FROM product") == [("Desk",)]


def commit_title(cluster: Cluster, title: str, permit: bytes | None = None) -> int | None:
    """Repeats a commit. Returns its version, or None after EXPIRED or 60 s of other errors."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        try:
            return put_value(cluster.connect_gateway(), "product:1", json.dumps({"title": title}), permit)
        except redis.ResponseError as error:
            if str(error).startswith("EXPIRED"):
                break
            time.sleep(0.2)
    return None
