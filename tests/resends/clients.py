"""Client libraries at their default options. Each is thread-safe, and raises CommandError."""

import http.client
import itertools
import json
import subprocess
import threading
from abc import ABC, abstractmethod
from concurrent.futures import Future
from pathlib import Path

import redis
from harness import FENCECACHE

from .proxy import HOST

# A key, and its new value or None to delete it.
Write = tuple[str, str | None]
PROGRAM_DIRECTORY = Path(__file__).resolve().parents[1] / "programs"
NODE_DIRECTORY = FENCECACHE.parent / "fencecache-cli/src/test/redis-clients"
JAVA_SCRIPT = """
project_directory=$PWD
source scripts/lib/java.sh
source scripts/lib/build.sh
select_java
select_build
exec "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED -cp "$build_directory/lib/*" "$@"
"""


class CommandError(Exception):
    """A gateway's error, which starts with its code, or the library's own."""


class Client(ABC):
    @abstractmethod
    def draw_permit(self) -> str: ...

    @abstractmethod
    def commit_writes(self, writes: list[Write], permit: str | None) -> list[int]:
        """Returns the versions. Several writes need a permit."""

    def close(self) -> None:
        """Closes the connections."""


class RespClient(Client):
    @abstractmethod
    def send_command(self, *words: str) -> list[str]:
        """Returns the elements of the reply."""

    def draw_permit(self) -> str:
        return self.send_command("DB.PERMIT")[0]

    def commit_writes(self, writes: list[Write], permit: str | None) -> list[int]:
        clauses = [word for key, value in writes for word in (["PUT", key, value] if value else ["DELETE", key])]
        if permit and len(writes) > 1:
            command = ["DB.COMMIT", permit, *clauses]
        else:
            command = ["DB." + clauses[0], *clauses[1:], *(["PERMIT", permit] if permit else [])]
        return [int(version) for version in self.send_command(*command)]


class RedisPyClient(RespClient):
    def __init__(self, port: int, credential: str) -> None:
        self.pool = redis.Redis(HOST, port, password=credential, decode_responses=True)

    def send_command(self, *words: str) -> list[str]:
        try:
            reply = self.pool.execute_command(*words)
        except redis.RedisError as error:
            raise CommandError(str(error)) from error
        return [str(element) for element in (reply if isinstance(reply, list) else [reply])]

    def close(self) -> None:
        self.pool.connection_pool.disconnect()


class ProgramClient(RespClient):
    """A program that multiplexes all commands over one connection of its library.

    It reads lines of "ID WORD...", and prints "ID ok ELEMENT..." or "ID error MESSAGE" in any order.
    """

    def __init__(self, command: list[str], directory: Path, port: int, credential: str) -> None:
        self.process = subprocess.Popen(
            [*command, str(port)], cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.lock = threading.Lock()
        self.command_ids = itertools.count()
        self.replies: dict[str, Future[list[str]]] = {}
        self.write_line(credential)
        threading.Thread(target=self.receive_replies, daemon=True).start()

    def write_line(self, line: str) -> None:
        with self.lock:
            print(line, file=self.process.stdin, flush=True)

    def receive_replies(self) -> None:
        for line in self.process.stdout or ():
            command_id, *words = line.split()
            self.replies.pop(command_id).set_result(words)

    def send_command(self, *words: str) -> list[str]:
        command_id = str(next(self.command_ids))
        reply = self.replies[command_id] = Future()
        self.write_line(" ".join([command_id, *words]))
        status, *elements = reply.result(timeout=300)
        if status != "ok":
            raise CommandError(" ".join(elements))
        return elements

    def close(self) -> None:
        self.process.kill()
        self.process.wait()


class HttpClient(Client):
    def __init__(self, port: int, credential: str) -> None:
        self.port = port
        self.headers = {"Authorization": f"Bearer {credential}"}
        self.connections: dict[int, http.client.HTTPConnection] = {}

    def send_request(
        self, method: str, path: str, body: str | None, permit: str | None
    ) -> tuple[http.client.HTTPMessage, bytes]:
        connection = self.connections.setdefault(threading.get_ident(), http.client.HTTPConnection(HOST, self.port))
        try:
            connection.request(method, path, body, self.headers | ({"Fencecache-Permit": permit} if permit else {}))
            response = connection.getresponse()
            content = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            raise CommandError(repr(error)) from error
        if response.status >= 300:
            raise CommandError("{error} {message}".format_map(json.loads(content)))
        return response.headers, content

    def draw_permit(self) -> str:
        return self.send_request("POST", "/v1/permits", None, None)[1].decode()

    def commit_writes(self, writes: list[Write], permit: str | None) -> list[int]:
        if len(writes) > 1:
            body = {"writes": [{"put": key, "value": value} if value else {"delete": key} for key, value in writes]}
            return list(json.loads(self.send_request("POST", "/v1/commit", json.dumps(body), permit)[1])["versions"])
        ((key, value),) = writes
        headers, _ = self.send_request("PUT" if value else "DELETE", f"/v1/keys/{key}", value, permit)
        return [int(headers["Fencecache-Version"])]

    def close(self) -> None:
        for connection in self.connections.values():
            connection.close()


def start_ioredis(port: int, credential: str) -> Client:
    return ProgramClient(["node", "commands.js"], NODE_DIRECTORY, port, credential)


def start_lettuce(port: int, credential: str) -> Client:
    command = ["bash", "-c", JAVA_SCRIPT, "java", str(PROGRAM_DIRECTORY / "LettuceCommands.java")]
    return ProgramClient(command, FENCECACHE.parent, port, credential)
