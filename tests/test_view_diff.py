import json
from pathlib import Path
from typing import Any

from harness import Cluster, Database


def test_lists_differences_and_changes_nothing(directory: Path, database: Database, cluster: Cluster) -> None:
    def run_with_views(command: str, views: dict[str, Any]) -> tuple[int, list[str]]:
        views_file = directory / "views.json"
        views_file.write_text(json.dumps({"views": views}))
        result = cluster.run_command("postgres", command, "--url", database.url, "--views", views_file, check=False)
        return result.returncode, result.stdout.splitlines()

    database.run_sql("CREATE TABLE product (id int PRIMARY KEY, title text, price int)")
    installed = {"page": {"table": "product", "columns": ["title"]}, "old": {"table": "product"}}
    assert run_with_views("install", installed)[0] == 0

    changed = {"page": {"table": "public.product", "columns": ["title", "price"]}, "new": {"table": "product"}}
    assert run_with_views("diff", changed) == (1, [
        '~ view=page selection.columnNames: installed=["title"] file=["title","price"]',
        "+ view=new is not installed",
        "- view=old is not in the file",
    ])
    assert run_with_views("diff", installed) == (0, [])
