"""Prints how many of 100 edits the next read, on another connection, does not show."""

import json
import os

import psycopg
from redis import Redis

PRODUCT_ID = 2
PAGE_KEY = f"page:{PRODUCT_ID}"
EDIT_COUNT = 100


def count_misses() -> int:
    writer, reader = (Redis.from_url(os.environ["CACHE_URL"]) for _ in range(2))
    miss_count = 0
    with psycopg.connect(os.environ["DATABASE_URL"]) as database:
        for index in range(EDIT_COUNT):
            reader.execute_command("DB.GET", PAGE_KEY)
            title = f"Python {index}"
            database.execute("UPDATE product SET title = %s WHERE id = %s", (title, PRODUCT_ID))
            database.commit()
            token = writer.execute_command("DB.SYNC")
            value = reader.execute_command("DB.GET", PAGE_KEY, "TOKEN", token)[0]
            miss_count += value is None or json.loads(value)["title"] != title
    return miss_count


print(count_misses())
