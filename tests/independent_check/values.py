"""Encodes rows, and decodes the value of any key into answers about the rows that it shows."""

import json
from typing import Any

from .record import Answer

# Values of about 1 KB, 60 KB and 500 KB.
BODY_REPETITIONS = {"product:6": 32, "product:7": 2000, "product:8": 16_000}
# As in schema.sql.
SHELF_SIZE = 6
SHELF_IDS = [0, 2, 3, 4, 5]
# As in listings.json and listings.sql.
AISLE_PAGE_SIZE = 4
OFFER_IDS = range(3)
OFFERS_KEY = "offers:"
LOWEST_BODY, HIGHEST_BODY = "", "\x7f"


def expand_body(key: str, body: str) -> str:
    """Repeats `body` for a large key, so that a value mixed from two writes matches neither."""
    return "~".join([body] * BODY_REPETITIONS.get(key, 1))


def encode_value(key: str, body: str) -> str:
    """Returns the row as PostgreSQL's row_to_json prints it."""
    return f'{{"id":{key.partition(":")[2]},"body":"{expand_body(key, body)}"}}'


def decode_body(key: str, value: bytes | None) -> str | None:
    """Inverts encode_value. Any other bytes give a body that no write has."""
    if value is None:
        return None
    text = value.decode(errors="replace")
    body = text.rpartition(':"')[2][:-2].partition("~")[0]
    return body if encode_value(key, body) == text else f"malformed value={text}"


def list_derived_keys(key: str) -> list[str]:
    """Returns the keys of schema.sql and views.json that show the row `key`."""
    table, row_id = key.split(":")
    shelf_id = int(row_id) // SHELF_SIZE
    if table != "product" or shelf_id not in SHELF_IDS:
        return []
    return [f"item:{row_id}", f"mirror:{row_id}", f"shelf:{shelf_id}", f"page:{shelf_id}"]


def list_listing_keys(key: str) -> list[str]:
    """Returns the keys of listings.json that show or count the row `key`."""
    if not list_derived_keys(key):
        return []
    shelf_id = int(key.partition(":")[2]) // SHELF_SIZE
    return [f"aisle:{shelf_id}:1", f"aisle:{shelf_id}:2", f"aisle:{shelf_id}:count", f"summary:{shelf_id}"]


def list_shelf_keys(shelf_id: str) -> list[str]:
    return [f"product:{int(shelf_id) * SHELF_SIZE + index}" for index in range(SHELF_SIZE)]


def decode_count(key: str, row_count: int, age_s: float | None) -> list[Answer]:
    """A count excludes no body of any row."""
    return [
        Answer(row_key, None, None, age_s, key, None, (HIGHEST_BODY, LOWEST_BODY), row_count)
        for row_key in list_shelf_keys(key.split(":")[1])
    ]


def decode_aisle_page(key: str, document: Any, version: int | None, age_s: float | None) -> list[Answer]:
    """A page has each row of its shelf whose body is in the page's range. The second page is the last."""
    _, shelf_id, page = key.split(":")
    rows = {f"product:{item['id']}": item["body"] for item in document["items"]}
    bodies = list(rows.values())
    row_keys = list_shelf_keys(shelf_id)
    max_count = AISLE_PAGE_SIZE if page == "1" else SHELF_SIZE - AISLE_PAGE_SIZE
    if bodies != sorted(bodies) or not len(rows) == len(document["items"]) <= max_count or rows.keys() - set(row_keys):
        return [Answer(key, f"malformed page={document}")]
    if page == "1":
        excluded_range = LOWEST_BODY, bodies[-1] if len(bodies) == AISLE_PAGE_SIZE else HIGHEST_BODY
    else:
        excluded_range = (bodies[0], HIGHEST_BODY) if bodies else (HIGHEST_BODY, LOWEST_BODY)
    # The items of a second page imply the number of rows. The total count is a key of its own.
    row_count = AISLE_PAGE_SIZE + len(rows) if page == "2" and rows else None
    return [
        Answer(row_key, rows.get(row_key), None, age_s, key, version, None if row_key in rows else excluded_range,
               row_count)
        for row_key in row_keys
    ] + decode_count(f"aisle:{shelf_id}:count", document["total_count"], age_s)


def decode_listing(key: str, document: Any, version: int | None, age_s: float | None) -> list[Answer]:
    if key == OFFERS_KEY:
        bodies = {row["id"]: row["body"] for row in document}
        return [Answer(f"offer:{row_id}", bodies.get(row_id), None, age_s, key, version) for row_id in OFFER_IDS]
    if key.startswith("summary:"):
        return decode_count(key, document["rows"]["count"], age_s)
    if key.endswith(":count"):
        return decode_count(key, document, age_s)
    return decode_aisle_page(key, document, version, age_s)


def decode_answers(
    key: str, value: bytes | None, version: int | None = None, age_s: float | None = None
) -> list[Answer]:
    prefix, _, key_id = key.partition(":")
    if prefix in ("item", "mirror"):
        row_key = f"product:{key_id}"
        return [Answer(row_key, decode_body(row_key, value), None, age_s, key, version)]
    if prefix not in ("shelf", "page", "aisle", "summary", "offers"):
        return [Answer(key, decode_body(key, value), version, age_s)]
    if value is None:
        return [Answer(key, "absent list")]

    document = json.loads(value)
    if prefix not in ("shelf", "page"):
        return decode_listing(key, document, version, age_s)
    first_id = int(key_id) * SHELF_SIZE
    absent_ids = set(range(first_id, first_id + SHELF_SIZE))
    answers = []
    for row in document if prefix == "shelf" else document["rows"]:
        absent_ids.remove(row["id"])
        row_key = f"product:{row['id']}"
        if prefix == "shelf":
            answers.append(Answer(row_key, row["body"], None, age_s, key, version))
        else:
            # In no committed state does a mirror row lack its product.
            body = row["item"]["body"] if row["item"] else "dangling reference"
            answers.append(Answer(row_key, body, None, age_s, f"item:{row['id']}"))
    return answers + [
        Answer(f"product:{row_id}", None, None, age_s, key, version) for row_id in absent_ids
    ]
