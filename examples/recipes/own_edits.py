"""Shows a seller their own SQL edit, with psycopg and redis-py connected to a gateway."""

import json
from typing import Any

from psycopg import Connection
from redis import Redis


def rename_product(database: Connection[Any], cache: Redis, product_id: int, title: str) -> str:
    """Returns a token for the seller's cookie. With an ORM, send DB.SYNC after its commit."""
    database.execute("UPDATE product SET title = %s WHERE id = %s", (title, product_id))
    database.commit()
    token: bytes = cache.execute_command("DB.SYNC")
    return token.decode()


def get_page(cache: Redis, product_id: int, token: str | None) -> dict[str, Any] | None:
    options = ["TOKEN", token] if token else []
    value = cache.execute_command("DB.GET", f"page:{product_id}", *options)[0]
    return None if value is None else json.loads(value)
