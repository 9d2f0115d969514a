"""Encodes rows, and decodes the value of any key into answers about the rows that it shows."""

import json

from .record import Answer

# Values of about 1 KB, 60 KB and 500 KB.
BODY_REPETITIONS = {"product:6": 32, "product:7": 2000, "product:8": 16_000}
# As in schema.sql.
SHELF_SIZE = 6
SHELF_IDS = [0, 2, 3, 4, 5]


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


def decode_answers(
    key: str, value: bytes | None, version: int | None = None, age_s: float | None = None
) -> list[Answer]:
    prefix, _, key_id = key.partition(":")
    if prefix in ("item", "mirror"):
        row_key = f"product:{key_id}"
        return [Answer(row_key, decode_body(row_key, value), None, age_s, key, version)]
    if prefix not in ("shelf", "page"):
        return [Answer(key, decode_body(key, value), version, age_s)]
    if value is None:
        return [Answer(key, "absent list")]

    document = json.loads(value)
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
