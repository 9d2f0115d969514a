import contextlib
import http.client

import redis
from harness import Cluster, Database, expect_failure


@expect_failure("the third write has the same bytes as a resend of the first")
def test_new_connection_restores_value_of_open_connection(cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    connections = []
    for value in ("on", "off", "on"):
        connections.append(connection := cluster.connect_gateway())
        connection.execute_command("CLIENT", "SETINFO", "LIB-NAME", "ioredis")
        for _ in range(20):
            try:
                connection.execute_command("DB.PUT", "flag:1", value)
                break
            except redis.ResponseError as error:
                assert "send it with a new ID" not in str(error)


@expect_failure("a PUT returns the tag of the stored row, also if that differs from its body")
def test_tag_of_put_validates_only_its_body(database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY, price numeric(8, 2))")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "product")
    cluster.start_nodes("--postgres-url", database.url)
    headers = {"Authorization": "Bearer " + cluster.read_credential("commit")}
    port = cluster.list_nodes("gateway")[0]["http_port"]
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=60)) as connection:
        for _ in range(20):
            connection.request("PUT", "/v1/keys/product:1", '{"price":9.999}', headers | {"Idempotency-Key": "edit-1"})
            response = connection.getresponse()
            response.read()
            if response.status == 204:
                break

        connection.request("GET", "/v1/keys/product:1", headers=headers | {"If-None-Match": response.headers["ETag"]})

        assert connection.getresponse().status != 304
