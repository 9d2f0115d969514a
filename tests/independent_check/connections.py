"""Sends calls through the Java driver, RESP and HTTP, and stores each reply in its call."""

import base64
import http.client
import json
import socket
import ssl
import threading
import time
import urllib.parse
from abc import ABC, abstractmethod
from contextlib import suppress
from itertools import chain
from pathlib import Path
from typing import Any

from .cookie_jar import CookieJar
from .record import FALLBACK_INTERFACES, PACKAGE_INTERFACES, Call, Write
from .values import decode_answers, encode_value

HOST = "127.0.0.1"
USER_PATH = "/user"
# Longer than the longest pause.
SOCKET_TIMEOUT_S = 110
DRIVER_ERROR_CODES = {
    "ConflictError": "CONFLICT",
    "HistoryChangedError": "HISTORYCHANGED",
    "IndeterminateError": "INDETERMINATE",
    "OverloadedError": "OVERLOADED",
    "PermitExpiredError": "EXPIRED",
    "SupersededError": "SUPERSEDED",
    "UnavailableError": "UNAVAILABLE",
    "CommitOutcomeUnknownException": "INDETERMINATE",
    "FreshnessUnprovenException": "UNAVAILABLE",
    "HistoryChangedException": "HISTORYCHANGED",
    "OverloadedException": "OVERLOADED",
    "PermitExpiredException": "EXPIRED",
    "SupersededException": "SUPERSEDED",
    "UnavailableException": "UNAVAILABLE",
    "VersionConflictException": "CONFLICT",
}


def connect_socket(address: int | Path) -> socket.socket:
    """Connects to a loopback port or a Unix socket."""
    if isinstance(address, int):
        connection = socket.create_connection((HOST, address), SOCKET_TIMEOUT_S)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return connection
    connection = socket.socket(socket.AF_UNIX)
    connection.settimeout(SOCKET_TIMEOUT_S)
    connection.connect(str(address))
    return connection


def format_driver_request(call: Call) -> str:
    words: list[object]
    if call.is_sync:
        words = ["OBSERVE_COMMITS"]
    elif call.keys:
        words = ["READ", "PRIMARY" if call.primary else call.max_staleness_ms, *call.keys]
    else:
        words = ["COMMIT", call.permit or call.request_id]
        for write in call.writes:
            value = write.body and encode_value(write.key, write.body)
            words += [write.key, value, write.expected_version]
    return " ".join("-" if word is None else str(word) for word in words)


def parse_driver_reply(call: Call, reply: str) -> None:
    """A read's result is a value in Base64, and optionally a version and an age in nanoseconds."""
    for index, result in enumerate(reply.split("\t")):
        if result.startswith("!"):
            if call.error != "HISTORYCHANGED":
                name, _, call.message = result[1:].partition(" ")
                call.error = DRIVER_ERROR_CODES.get(name, name)
        elif call.writes:
            call.versions.append(int(result))
        elif call.keys:
            text, *numbers = result.split(" ")
            value = None if text == "-" else base64.b64decode(text)
            version, age_s = (int(numbers[0]), int(numbers[1]) / 1e9) if numbers else (None, None)
            call.answers += decode_answers(call.keys[index], value, version, age_s)


class Connection(ABC):
    """If `token` is not None, calls carry it."""

    interface: str

    def __init__(self, process: str, address: int | Path) -> None:
        self.process = process
        self.shared_session: str | None = process
        self.opened_at: float | None = time.monotonic()
        self.name = f"{process}/{self.interface}/{self.opened_at}"
        self.token: str | None = None
        self.has_permits = True
        self.synced_at: float | None = None
        self.socket = connect_socket(address)
        self.reader = self.socket.makefile("rb")

    def start_tls(self, context: ssl.SSLContext) -> None:
        self.reader.close()
        self.socket = context.wrap_socket(self.socket, server_hostname=HOST)
        self.reader = self.socket.makefile("rb")

    def execute_calls(self, calls: list[Call]) -> None:
        """Pipelines `calls`. After a disconnect or timeout, the connection is closed."""
        start = time.monotonic()
        for call in calls:
            call.start, call.synced_at = start, self.synced_at
        try:
            self.send_requests("".join(map(self.encode_call, calls)).encode())
            for call in calls:
                self.receive_reply(call)
                call.end = time.monotonic()
                if call.is_sync and not call.error:
                    self.synced_at = start
        except OSError as error:
            self.close()
            for call in calls:
                if not call.end:
                    call.error = "NO_REPLY" if isinstance(error, TimeoutError) else "DISCONNECTED"
                    call.end = time.monotonic()

    def send_requests(self, requests: bytes) -> None:
        self.socket.sendall(requests)

    def read_line(self) -> str:
        line = self.reader.readline()
        if not line.endswith(b"\n"):
            raise ConnectionResetError(f"end of stream on connection={self.name}")
        return line.decode().rstrip("\r\n")

    def read_bytes(self, length: int) -> bytes:
        content = self.reader.read(length)
        if len(content) < length:
            raise ConnectionResetError(f"end of stream on connection={self.name}")
        return content

    def is_closed(self) -> bool:
        return self.reader.closed

    def close(self) -> None:
        self.reader.close()
        self.socket.close()

    def import_token(self, token: str) -> None:
        self.token = token

    def export_token(self) -> str | None:
        """Returns None if the gateway refuses, or reports a new history instead."""
        return self.token or ""

    @abstractmethod
    def draw_permit(self) -> str | None:
        """Returns None after an error reply."""

    @abstractmethod
    def encode_call(self, call: Call) -> str: ...

    @abstractmethod
    def receive_reply(self, call: Call) -> None: ...


class JavaConnection(Connection):
    interface = "java"

    def __init__(self, process: str, port: int) -> None:
        super().__init__(process, port)
        self.shared_session = None
        self.opened_at = None

    def execute_request(self, request: str) -> str:
        self.socket.sendall(f"{request}\n".encode())
        reply = self.read_line()
        if reply.startswith("!"):
            raise RuntimeError(f"request={request} failed with reply={reply}")
        return reply

    def draw_permit(self) -> str | None:
        self.socket.sendall(b"PERMIT\n")
        reply = self.read_line()
        return None if reply.startswith("!") else reply

    def use_default_session(self) -> None:
        self.execute_request("USE_DEFAULT_SESSION")
        self.shared_session = self.process

    def import_token(self, token: str) -> None:
        self.execute_request(f"RESUME {token}")

    def export_token(self) -> str:
        return self.execute_request("EXPORT_TOKEN")

    def encode_call(self, call: Call) -> str:
        return format_driver_request(call) + "\n"

    def receive_reply(self, call: Call) -> None:
        parse_driver_reply(call, self.read_line())


class RespError(str):
    """The text of an error reply."""


class RespConnection(Connection):
    interface = "resp"

    def present_credential(self, credential: str) -> None:
        self.socket.sendall(f"AUTH {credential}\r\n".encode())
        if (reply := self.read_reply()) != "+OK":
            raise RuntimeError(f"AUTH failed with reply={reply}")

    def draw_permit(self) -> str | None:
        self.socket.sendall(b"DB.PERMIT\r\n")
        reply = self.read_reply()
        return reply.decode() if isinstance(reply, bytes) else None

    def export_token(self) -> str | None:
        self.socket.sendall(b"DB.TOKEN\r\n")
        reply = self.read_reply()
        if isinstance(reply, bytes):
            return reply.decode()
        if reply.startswith(("HISTORYCHANGED", "OVERLOADED", "UNAVAILABLE")):
            return None
        raise RuntimeError(f"DB.TOKEN failed with reply={reply}")

    def encode_call(self, call: Call) -> str:
        if call.is_sync:
            commands = [["DB.SYNC"]]
        elif call.keys:
            commands = [self.create_read_command(call)]
        else:
            commands = self.create_commit_commands(call)
        return "".join(
            f"*{len(command)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in command)
            for command in commands
        )

    def create_read_command(self, call: Call) -> list[str]:
        if len(call.keys) > 1:
            return ["MGET", *call.keys]
        options = ["PRIMARY"] if call.primary else []
        if call.max_staleness_ms is not None:
            options += ["MAXSTALE", str(call.max_staleness_ms)]
        if self.token:
            options += ["TOKEN", self.token]
        return ["DB.GET" if options or call.index % 2 else "GET", call.keys[0], *options]

    def create_commit_commands(self, call: Call) -> list[list[str]]:
        writes = [self.format_write(write) for write in call.writes]
        options = ["TOKEN", self.token] if self.token else []
        if call.permit and len(writes) > 1:
            return [["DB.COMMIT", call.permit, *chain(*writes), *options]]
        commands = [[f"DB.{verb}", *arguments] for verb, *arguments in writes]
        if call.permit:
            commands[0] += ["PERMIT", call.permit]
        if call.request_id:
            commands[0] += ["ID", call.request_id]
        commands[0] += options
        return [["MULTI"], *commands, ["EXEC"]] if len(commands) > 1 else commands

    @staticmethod
    def format_write(write: Write) -> list[str]:
        condition = [] if write.expected_version is None else ["IFVERSION", str(write.expected_version)]
        if write.body is None:
            return ["DELETE", write.key, *condition]
        return ["PUT", write.key, encode_value(write.key, write.body), *condition]

    def read_reply(self) -> Any:
        line = self.read_line()
        match line[0]:
            case "-":
                return RespError(line[1:])
            case ":":
                return int(line[1:])
            case "$":
                return None if line == "$-1" else self.read_bytes(int(line[1:]) + 2)[:-2]
            case "*":
                return [self.read_reply() for _ in range(int(line[1:]))]
        return line

    def receive_reply(self, call: Call) -> None:
        reply_count = len(self.create_commit_commands(call)) if call.writes else 1
        reply = [self.read_reply() for _ in range(reply_count)][-1]
        elements = reply if isinstance(reply, list) else [reply]
        if isinstance(reply, RespError):
            call.error, _, call.message = reply.partition(" ")
        elif call.writes:
            call.versions = [int(version) for version in elements]
        elif len(call.keys) == 1 and isinstance(reply, list):
            value, version, age_ms, _ = reply
            call.answers = decode_answers(call.keys[0], value, version, age_ms / 1000)
        elif call.keys:
            for key, value in zip(call.keys, elements, strict=True):
                call.answers += decode_answers(key, value)


class HttpConnection(Connection):
    interface = "http"
    credential = ""

    def present_credential(self, credential: str) -> None:
        self.credential = credential

    def draw_permit(self) -> str | None:
        self.socket.sendall(self.encode_request("POST /v1/permits", {}, "").encode())
        status, _, content = self.read_response()
        return content.decode() if status == 200 else None

    def encode_call(self, call: Call) -> str:
        headers: dict[str, object] = {}
        if self.token:
            headers["Fencecache-Token"] = self.token
        body = ""
        if call.is_sync:
            target = "POST /v1/sync"
        elif call.writes:
            (write,) = call.writes
            target = f"{'DELETE' if write.body is None else 'PUT'} /v1/keys/{write.key}"
            if write.body is not None:
                body = encode_value(write.key, write.body)
            if call.permit:
                headers["Fencecache-Permit"] = call.permit
            if call.request_id:
                headers["Idempotency-Key"] = call.request_id
            if write.expected_version == 0:
                headers["If-None-Match"] = "*"
            elif write.expected_version:
                headers["If-Match"] = f'"{write.expected_version}"'
        elif len(call.keys) > 1:
            target, body = "POST /v1/batch-get", json.dumps({"keys": call.keys})
        else:
            target = f"GET /v1/keys/{call.keys[0]}"
        if call.primary:
            target += "?primary=true"
        elif call.max_staleness_ms is not None:
            target += f"?max_staleness_ms={call.max_staleness_ms}"
        return self.encode_request(target, headers, body)

    def encode_request(self, target: str, headers: dict[str, object], body: str) -> str:
        headers = headers | {"Host": HOST, "Content-Length": len(body)}
        if self.credential:
            headers["Authorization"] = f"Bearer {self.credential}"
        header_lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
        return f"{target} HTTP/1.1\r\n{header_lines}\r\n{body}"

    def read_response(self) -> tuple[int, http.client.HTTPMessage, bytes]:
        status = int(self.read_line().split(" ")[1])
        headers = http.client.parse_headers(self.reader)
        if status != 204 and "Content-Length" not in headers and headers["Connection"] == "close":
            content = self.reader.read()
        else:
            content = self.read_bytes(int(headers.get("Content-Length", 0)))
        return status, headers, content

    def receive_reply(self, call: Call) -> None:
        status, headers, content = self.read_response()
        # Earlier releases send only the ETag, which for a view with references is a hash.
        is_expanded = any(key.startswith("page:") for key in call.keys)
        version = 0 if is_expanded else int(headers.get("Fencecache-Version", headers.get("ETag", "0")).strip('"'))
        if self.token is not None:
            self.token = headers.get("Fencecache-Token", self.token)
        if status >= 400 and (error := json.loads(content))["error"] != "NOROW":
            call.error, call.message = error["error"], error["message"]
        elif call.writes:
            call.versions = [version]
        elif len(call.keys) > 1:
            for key, result in zip(call.keys, json.loads(content)["results"], strict=True):
                self.add_batch_result(call, key, result)
        elif call.keys:
            value = content if status == 200 else None
            age_ms = headers.get("Fencecache-Age-Ms")
            age_s = None if age_ms is None else int(age_ms) / 1000
            call.answers = decode_answers(call.keys[0], value, version, age_s)

    @staticmethod
    def add_batch_result(call: Call, key: str, result: dict[str, Any]) -> None:
        if "error" not in result:
            value = base64.b64decode(result["value_base64"]) if result["found"] else None
            age_s = result["age_ms"] / 1000
            call.answers += decode_answers(key, value, result.get("version"), age_s)
        elif call.error != "HISTORYCHANGED":
            call.error, call.message = result["error"], result["message"]


class UnixHttpConnection(HttpConnection):
    """Sends while it reads. HTTP has no read-ahead, and a pipeline can exceed a Unix socket's buffers both ways."""

    def send_requests(self, requests: bytes) -> None:
        def send_until_closed() -> None:
            with suppress(OSError):
                self.socket.sendall(requests)

        threading.Thread(target=send_until_closed, daemon=True).start()


class ApplicationConnection(HttpConnection):
    """Sends the driver's requests to a web application, as the user of `cookies` or else outside any user's session."""

    def __init__(self, interface: str, process: str, port: int) -> None:
        self.interface = interface
        super().__init__(process, port)
        self.opened_at = None
        self.cookies: CookieJar | None = None
        # The last response's Set-Cookie headers.
        self.cookie_headers: list[str] = []
        if interface not in PACKAGE_INTERFACES or interface in FALLBACK_INTERFACES:
            self.shared_session = None

    def draw_permit(self) -> str | None:
        raise NotImplementedError(f"interface={self.interface} draws its permits itself")

    def encode_call(self, call: Call) -> str:
        self.cookie_headers = []
        path = USER_PATH if self.cookies else "/process"
        headers: dict[str, object] = {"Content-Type": "text/plain"}
        if self.cookies and (cookie_header := self.cookies.format_header(path, time.monotonic())):
            headers["Cookie"] = cookie_header
        request = format_driver_request(call)
        if call.keys:
            return self.encode_request(f"GET {path}?request={urllib.parse.quote(request)}", headers, "")
        return self.encode_request(f"POST {path}", headers, request)

    def receive_reply(self, call: Call) -> None:
        status, headers, content = self.read_response()
        self.cookie_headers = headers.get_all("Set-Cookie", [])
        is_expected = status == 200 or content.startswith(b"!")
        parse_driver_reply(call, content.decode() if is_expected else f"!HTTP_{status} {content!r}")
        if headers["Connection"] == "close":
            self.close()
