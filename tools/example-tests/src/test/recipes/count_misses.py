"""Prints how many of 100 edits the next read, on another connection, does not show."""

import os

import psycopg
from own_edits import get_page, rename_product
from redis import Redis

PRODUCT_ID = 2
EDIT_COUNT = 100


def count_misses() -> int:
    writer, reader = (Redis.from_url(os.environ["CACHE_URL"]) for _ in range(2))
    miss_count = 0
    with psycopg.connect(os.environ["DATABASE_URL"]) as database:
        for index in range(EDIT_COUNT):
            get_page(reader, PRODUCT_ID, None)
            title = f"Python {index}"
            page = get_page(reader, PRODUCT_ID, rename_product(database, writer, PRODUCT_ID, title))
            miss_count += page is None or page["title"] != title
    return miss_count


print(count_misses())
