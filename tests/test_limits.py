import time

import redis
from harness import Cluster, Database

READER_COUNT = 600
ROWS_PER_READER = 20


def test_burst_of_large_misses_leaves_small_row_readable(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE document (id int PRIMARY KEY, body text)")
    database.run_sql(r"INSERT INTO document VALUES (-1, 'small'), (0, repeat(E'line\n', 170000))")
    # A copy of the compressed value takes little time and space.
    row_count = READER_COUNT * ROWS_PER_READER
    database.run_sql(f"INSERT INTO document SELECT generate_series(1, {row_count}), body FROM document WHERE id = 0")
    database.serve_table("document", cluster)
    connection = cluster.connect_gateway()
    small_read = ("DB.GET", "document:-1", "PRIMARY")
    connection.execute_command(*small_read)
    readers = [connection.connection_pool.make_connection() for _ in range(READER_COUNT)]
    for reader in readers:
        reader.connect()

    for index, reader in enumerate(readers):
        keys = (f"document:{index * ROWS_PER_READER + offset}" for offset in range(ROWS_PER_READER))
        reader.send_command("EXISTS", *keys)

    errors: list[redis.ResponseError] = []
    deadline = time.monotonic() + 10
    while not errors and time.monotonic() < deadline:
        try:
            connection.execute_command(*small_read)
        except redis.ResponseError as error:
            errors.append(error)
    assert not errors
