"""What the triggers cost writers in plain SQL, while a cluster runs its rounds and cleanup."""

import json
import time
from collections.abc import Iterator

from .deployment import ROW_COUNT, Comparison, Deployment, open_deployment

CLIENT_OPTIONS = ("--client=32", "--jobs=4")
DRAWS_BY_DISTRIBUTION = {
    "uniform": f"random(1, {ROW_COUNT})",
    # 1.001 is the lowest exponent that pgbench accepts.
    "zipf": f"permute(random_zipfian(1, {ROW_COUNT}, 1.001) - 1, {ROW_COUNT}, 1) + 1",
}
BULK_ROW_COUNT = 100_000
PRODUCT_SQL = """
CREATE TABLE {name} (id bigint PRIMARY KEY, slug text UNIQUE, category_id int, price int, title text);
CREATE INDEX ON {name} (category_id, price, id)
"""
VIEWS = {
    "page": {"table": "product"},
    "slug": {"table": "product", "key": ["slug"], "columns": ["id"]},
    "top": {"table": "product", "key": ["category_id"], "columns": ["id", "price"], "list": True,
            "order_by": ["price"], "limit": 24},
}


def compare_commit_rates(duration_s: int, run_count: int) -> Iterator[Comparison]:
    with open_deployment(duration_s) as deployment:
        for distribution, draw in DRAWS_BY_DISTRIBUTION.items():
            for _ in range(run_count):
                cached_rate, plain_rate = (
                    deployment.measure_sql_rate(
                        f"\\set id {draw}\nUPDATE {table} SET price = price + 1 WHERE id = :id;", *CLIENT_OPTIONS)
                    for table in ["item", "plain_item"])
                yield Comparison(f"sql_commit_rate_{distribution}", "per_s", cached_rate, plain_rate)


def time_bulk_write(deployment: Deployment, statement: str) -> float:
    """Starts once the previous write has been cleaned up."""
    while deployment.database.run_sql("SELECT FROM fencecache.outbox OFFSET 100 LIMIT 1"):
        time.sleep(0.5)
    started_at = time.perf_counter()
    deployment.database.run_sql(statement)
    return time.perf_counter() - started_at


def compare_bulk_writes(duration_s: int, run_count: int) -> Iterator[Comparison]:
    """An inserted row is part of three keys, and an updated one of two."""
    with open_deployment(duration_s) as deployment:
        for name in ["product", "plain_product"]:
            deployment.database.run_sql(PRODUCT_SQL.format(name=name))
        views_file = deployment.database.directory / "views.json"
        views_file.write_text(json.dumps({"views": VIEWS}))
        deployment.cluster.run_command("postgres", "install", "--url", deployment.database.url, "--views", views_file)
        for run_index in range(run_count):
            first_id, last_id = run_index * BULK_ROW_COUNT + 1, (run_index + 1) * BULK_ROW_COUNT
            statements_by_name = {
                "bulk_insert": f"""
                    INSERT INTO {{}} SELECT id, md5(id::text), id % 500, id % 9973, repeat(md5(id::text), 3)
                      FROM generate_series({first_id}, {last_id}) id""",
                "bulk_update": f"UPDATE {{}} SET price = price + 1 WHERE id BETWEEN {first_id} AND {last_id}",
            }
            for name, statement in statements_by_name.items():
                plain_s = time_bulk_write(deployment, statement.format("plain_product"))
                yield Comparison(name, "s", time_bulk_write(deployment, statement.format("product")), plain_s)
