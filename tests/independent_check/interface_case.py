"""Sends single requests to a cluster that has TLS and authentication."""

import http.client
import json
import unittest
from typing import Any, ClassVar, NamedTuple
from urllib.parse import quote

from .cluster import Cluster
from .connections import HOST, SOCKET_TIMEOUT_S, RespConnection, RespError
from .values import encode_value

# The other gateway has the default mode, in which it rejects SET and DEL.
COMMIT_MODE_GATEWAY = "gateway-2"
SETTINGS = {"tls": True, "gateway": {"redis_write_modes": {COMMIT_MODE_GATEWAY: "commit"}}}


class Response(NamedTuple):
    status: int
    headers: http.client.HTTPMessage
    body: bytes


class RespClient(RespConnection):
    def execute_command(self, *words: str | bytes | int) -> Any:
        arguments = [word if isinstance(word, bytes) else str(word).encode() for word in words]
        bulk_strings = [b"$%d\r\n%b\r\n" % (len(argument), argument) for argument in arguments]
        self.socket.sendall(b"*%d\r\n" % len(arguments) + b"".join(bulk_strings))
        return self.read_reply()

    def execute_write(self, *words: str | bytes) -> Any:
        return self.execute_command(*words, "PERMIT", self.execute_command("DB.PERMIT"))


def create_value(key: str, body: str) -> bytes:
    return encode_value(key, body).encode()


def format_path(key: str | bytes) -> str:
    return "/v1/keys/" + quote(key, safe="")


class InterfaceCase(unittest.TestCase):
    cluster: ClassVar[Cluster]
    last_row_id: ClassVar[int] = 1000

    def setUp(self) -> None:
        assert self.cluster.tls_context
        self.tls_context = self.cluster.tls_context
        self.resp = self.open_resp()
        self.key = self.create_key()

    @staticmethod
    def create_key() -> str:
        InterfaceCase.last_row_id += 1
        return f"product:{InterfaceCase.last_row_id}"

    def open_resp(self, gateway: str = "gateway-1", credential: str = "commit") -> RespClient:
        client = RespClient(gateway, self.cluster.nodes[gateway]["resp_port"])
        self.addCleanup(client.close)
        client.start_tls(self.tls_context)
        if credential:
            client.present_credential(self.cluster.read_credential(credential))
        return client

    def request_http(
        self,
        method: str,
        path: str,
        body: bytes | None = None,
        headers: dict[str, str] | None = None,
        credential: str = "commit",
        port_name: str = "http_port",
    ) -> Response:
        port = self.cluster.nodes["gateway-1"][port_name]
        connection = http.client.HTTPSConnection(
            HOST, port, timeout=SOCKET_TIMEOUT_S, context=self.tls_context
        )
        self.addCleanup(connection.close)
        all_headers = dict(headers or {})
        if credential:
            all_headers["Authorization"] = f"Bearer {self.cluster.read_credential(credential)}"
        connection.request(method, path, body, all_headers)
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())

    def commit_body(self, key: str, body: str) -> int:
        return int(self.resp.execute_write("DB.PUT", key, create_value(key, body)))

    def assert_body(self, key: str, expected_body: str | None) -> None:
        """Reads from the primary."""
        expected = None if expected_body is None else create_value(key, expected_body)
        self.assertEqual(self.resp.execute_command("DB.GET", key, "PRIMARY")[0], expected)

    def assert_resp_error(self, reply: Any, pattern: str) -> None:
        self.assertIsInstance(reply, RespError)
        self.assertRegex(reply, pattern)

    def assert_http_error(self, response: Response, status: int, pattern: str) -> None:
        self.assertEqual(response.status, status)
        self.assertRegex("{error} {message}".format_map(json.loads(response.body)), pattern)
