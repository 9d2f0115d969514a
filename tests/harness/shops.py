"""Two servers of one web application on separate application hosts, and the browsers of its users."""

import http.client
import math
import os
import shutil
import subprocess
import zipfile
from collections.abc import Iterator
from contextlib import ExitStack, closing, contextmanager
from dataclasses import dataclass
from http.cookies import SimpleCookie
from pathlib import Path

from .cluster import FENCECACHE, Cluster
from .database import Database
from .polling import wait_until
from .ports import find_free_port

PROJECT_DIRECTORY = FENCECACHE.parent
PROGRAM_DIRECTORY = PROJECT_DIRECTORY / "tests/programs"
JAVA_SCRIPT = 'project_directory=$PWD; source scripts/lib/java.sh; select_java; exec "$JAVA_HOME/bin/$0" "$@"'
START_TIMEOUT_S = 180


@dataclass(frozen=True)
class Response:
    status: int
    text: str
    cookie_headers: list[str]


class Browser:
    """One user. Its cookies expire only by `advance_time`."""

    def __init__(self) -> None:
        # Each value, and its remaining lifetime.
        self.cookies: dict[str, tuple[str, float]] = {}

    def fetch_response(self, port: int, path: str, method: str = "GET") -> Response:
        """Returns a response that has not arrived until it is passed to `store_cookies`."""
        cookie_header = "; ".join(f"{name}={value}" for name, (value, _) in self.cookies.items())
        with closing(http.client.HTTPConnection("127.0.0.1", port, timeout=120)) as connection:
            connection.request(method, path, headers={"Cookie": cookie_header})
            response = connection.getresponse()
            try:
                return Response(response.status, response.read().decode(), response.headers.get_all("Set-Cookie", []))
            except http.client.IncompleteRead as error:
                raise ConnectionError(f"path={path} failed after its headers") from error

    def store_cookies(self, response: Response) -> Response:
        for header in response.cookie_headers:
            for name, morsel in SimpleCookie(header).items():
                self.cookies[name] = morsel.value, float(morsel["max-age"] or math.inf)
        self.advance_time(0)
        return response

    def send_request(self, port: int, path: str, method: str = "GET") -> Response:
        return self.store_cookies(self.fetch_response(port, path, method))

    def advance_time(self, duration_s: float) -> None:
        self.cookies = {
            name: (value, lifetime_s - duration_s)
            for name, (value, lifetime_s) in self.cookies.items() if lifetime_s > duration_s}


@contextmanager
def run_servers(
    framework: str, directory: Path, database: Database, cluster: Cluster, has_fallback: bool = False
) -> Iterator[list[int]]:
    """Runs the session shop of `framework` on two hosts, and yields its ports once it reads the cache."""
    credential_file = cluster.directory / "secrets/read.credential"
    client_options = [f"seeds=127.0.0.1:{cluster.list_nodes('cache')[0]['port']}", f"credential-file={credential_file}"]
    command = build_shop(framework, directory / "shop")
    environment = os.environ | {"PYTHONPATH": str(PROJECT_DIRECTORY / "clients/python/src")}
    environment["MAX_FALLBACK_READS"] = "4" if has_fallback else "0"
    ports = [find_free_port(), find_free_port()]
    with ExitStack() as stack:

        def start_process(*arguments: object) -> None:
            process = subprocess.Popen(list(map(str, arguments)), cwd=PROJECT_DIRECTORY, env=environment)
            stack.enter_context(process)
            stack.callback(process.kill)

        for port in ports:
            if framework == "spring":
                start_process(
                    *command, "--server.address=127.0.0.1", f"--server.port={port}",
                    f"--fencecache.timeout={3 if has_fallback else 60}s",
                    f"--fencecache.max-fallback-reads={environment['MAX_FALLBACK_READS']}",
                    f"--fencecache.connect-timeout={START_TIMEOUT_S}s", f"--spring.datasource.url={database.url}",
                    *(f"--fencecache.{option}" for option in client_options))
            else:
                start_process(
                    FENCECACHE, "gateway", "--plaintext", f"--socket-dir={directory / str(port)}",
                    f"--start-timeout={START_TIMEOUT_S}", *(f"--{option}" for option in client_options))
                start_process(*command, f"unix://{directory}/{port}/resp.sock", credential_file, database.port, port)
        for port in ports:
            wait_until(
                lambda: Browser().send_request(port, "/plain/read").status == 200, f"{port=} serves", START_TIMEOUT_S)
        yield ports


def build_shop(framework: str, directory: Path) -> list[object]:
    """Returns the start of the shop's command."""
    directory.mkdir()
    if framework == "django":
        return [PROJECT_DIRECTORY / ".tools/python-client/bin/python", "-B", PROGRAM_DIRECTORY / "session_shop.py"]
    if framework == "express":
        package_directory = PROJECT_DIRECTORY / "clients/node"
        (directory / "node_modules").symlink_to(package_directory / "node_modules")
        shutil.copy(package_directory / "package.json", directory)
        subprocess.run(
            [directory / "node_modules/.bin/tsc", "--project", package_directory, "--outDir", directory / "dist"],
            check=True)
        return ["node", shutil.copy(PROGRAM_DIRECTORY / "session-shop.mjs", directory)]
    with zipfile.ZipFile(PROJECT_DIRECTORY / "examples/catalog/target/catalog.jar") as archive:
        archive.extractall(directory)
    class_path = f"{directory}/classes:{directory}/BOOT-INF/lib/*"
    subprocess.run(
        ["bash", "-c", JAVA_SCRIPT, "javac", "-cp", class_path, "-d", directory / "classes",
         PROGRAM_DIRECTORY / "SessionShop.java"], cwd=PROJECT_DIRECTORY, check=True)
    return ["bash", "-c", JAVA_SCRIPT, "java", "-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", class_path, "SessionShop"]
