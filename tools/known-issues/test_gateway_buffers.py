import contextlib

import redis
from deployment import Cluster, Database, expect_failure

READER_COUNT = 600
ROWS_PER_READER = 20


@expect_failure("EXISTS holds its rows' values, which count against buffer_memory", is_race=True)
def test_burst_of_exists_for_large_rows_gets_replies(database: Database, cluster: Cluster) -> None:
    database.run_sql(rf"""
        CREATE TABLE document (id int PRIMARY KEY, body text);
        INSERT INTO document VALUES (0, repeat(E'line\n', 170000));
        INSERT INTO document SELECT generate_series(1, {READER_COUNT * ROWS_PER_READER}), body FROM document""")
    database.serve_table("document", cluster)
    pool = cluster.connect_gateway().connection_pool
    readers = [pool.make_connection() for _ in range(READER_COUNT)]
    for reader in readers:
        reader.connect()

    errors: list[redis.RedisError] = []
    try:
        for index, reader in enumerate(readers):
            reader.send_command("EXISTS", *(f"document:{index * ROWS_PER_READER + offset}" for offset in range(ROWS_PER_READER)))
        for reader in readers:
            with contextlib.suppress(redis.ResponseError):  # OVERLOADED is a reply.
                reader.read_response()
    except (redis.ConnectionError, redis.TimeoutError) as error:
        errors.append(error)

    assert not errors
