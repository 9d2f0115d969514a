"""An application host: a host gateway, and a web application on each of Django, Express and Spring."""

import os
import re
import shutil
import signal
import subprocess
import zipfile
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

from harness import FENCECACHE, find_free_port, wait_until

from .connections import HOST, ApplicationConnection, Connection, RespConnection, UnixHttpConnection
from .record import FALLBACK_INTERFACES

HOSTS = ["host-1", "host-2"]
WEB_INTERFACES = ["django", "express", "spring"]
PROJECT_DIRECTORY = FENCECACHE.parent
PROGRAM_DIRECTORY = PROJECT_DIRECTORY / "tests/programs"
PYTHON_ENVIRONMENT = {"PYTHONPATH": str(PROJECT_DIRECTORY / "clients/python/src")}
DJANGO_COMMAND = [
    str(PROJECT_DIRECTORY / ".tools/python-client/bin/python"), "-B", str(PROGRAM_DIRECTORY / "recorded_shop.py")]
DATA_SOURCE_CONFIGURATION = "org.springframework.boot.autoconfigure.jdbc.DataSourceAutoConfiguration"
MAX_FALLBACK_READS = 4
START_TIMEOUT_S = 180


def get_java_program(name: str) -> Path:
    return Path(os.environ["JAVA_HOME"], "bin", name)


def describe_django_views(database_url: str) -> bytes:
    """Returns the views file of the Django application."""
    command = [*DJANGO_COMMAND, f"--database-url={database_url}"]
    return subprocess.check_output(command, env=os.environ | PYTHON_ENVIRONMENT)


def build_applications(directory: Path, driver_source: Path) -> None:
    """Compiles the Spring application against the example shop's libraries, and the Node package."""
    with zipfile.ZipFile(PROJECT_DIRECTORY / "examples/catalog/target/catalog.jar") as archive:
        archive.extractall(directory)
    sources = [PROGRAM_DIRECTORY / "RecordedShop.java", driver_source]
    subprocess.run(
        [get_java_program("javac"), "-cp", f"{directory}/BOOT-INF/lib/*", "-d", directory / "classes", *sources],
        check=True)
    package_directory = PROJECT_DIRECTORY / "clients/node"
    (directory / "node_modules").symlink_to(package_directory / "node_modules")
    for source in (package_directory / "package.json", PROGRAM_DIRECTORY / "recorded-shop.mjs"):
        shutil.copy(source, directory)
    subprocess.run(
        [directory / "node_modules/.bin/tsc", "--project", package_directory, "--outDir", directory / "dist"],
        check=True)


class ApplicationHost:
    """With `secrets_directory`, its clients use TLS and the commit credential.

    With `database_url`, it also runs a Django and a Spring application whose fallback reads that server.
    """

    def __init__(
        self, directory: Path, build_directory: Path, seeds: list[str], secrets_directory: Path | None,
        environment: dict[str, str], database_url: str | None,
    ) -> None:
        directory.mkdir()
        self.directory = directory
        self.build_directory = build_directory
        self.environment = environment | PYTHON_ENVIRONMENT
        self.gateway_url = f"unix://{directory}/resp.sock"
        self.database_url = database_url
        self.client_options = [f"seeds={','.join(seeds)}"]
        if secrets_directory:
            self.client_options += [
                f"ca-file={secrets_directory / 'ca.pem'}", f"credential-file={secrets_directory / 'commit.credential'}"]
        self.ports = {interface: find_free_port() for interface in [*WEB_INTERFACES, *FALLBACK_INTERFACES]}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.gateway_count = 0

    def start_process(self, name: str, *command: object) -> None:
        with (self.directory / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(
                list(map(str, command)), stdout=log, stderr=log, env=self.environment)

    def start_gateway(self) -> None:
        self.gateway_count += 1
        self.start_process(
            f"gateway-{self.gateway_count}", FENCECACHE, "gateway", f"--socket-dir={self.directory}",
            f"--start-timeout={START_TIMEOUT_S}", *(f"--{option}" for option in self.client_options))

    def start_processes(self) -> None:
        """Also after a signal has ended all of them."""
        while self.processes:
            self.processes.popitem()[1].wait()
        self.start_gateway()
        self.start_django("django")
        self.start_process(
            "express", "node", self.build_directory / "recorded-shop.mjs", self.gateway_url, self.ports["express"])
        self.start_spring("spring", f"--spring.autoconfigure.exclude={DATA_SOURCE_CONFIGURATION}")
        if self.database_url:
            self.start_fallback_applications(self.database_url)

    def start_django(self, interface: str, *options: str) -> None:
        self.start_process(interface, *DJANGO_COMMAND, self.gateway_url, f"--port={self.ports[interface]}", *options)

    def start_spring(self, interface: str, *options: str) -> None:
        self.start_process(
            interface, get_java_program("java"), "-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp",
            f"{self.build_directory}/classes:{self.build_directory}/BOOT-INF/lib/*",
            "dev.fencecache.independentcheck.RecordedShop", f"--server.address={HOST}",
            f"--server.port={self.ports[interface]}", *(f"--fencecache.{option}" for option in self.client_options),
            *options)

    def start_fallback_applications(self, database_url: str) -> None:
        """Replaces those that are running."""
        for interface in self.processes.keys() & FALLBACK_INTERFACES:
            self.processes[interface].kill()
            self.processes[interface].wait()
        self.database_url = database_url
        self.start_django(
            "django-fallback", f"--database-url={database_url}", f"--max-fallback-reads={MAX_FALLBACK_READS}")
        server = urlsplit(database_url)
        self.start_spring(
            "spring-fallback", f"--fencecache.max-fallback-reads={MAX_FALLBACK_READS}",
            f"--spring.datasource.url=jdbc:postgresql://{server.netloc.partition('@')[2]}{server.path}",
            f"--spring.datasource.username={server.username}",
            f"--spring.datasource.hikari.maximum-pool-size={MAX_FALLBACK_READS + 1}")

    def wait_until_serving(self) -> None:
        for interface in ["resp", *WEB_INTERFACES, *(FALLBACK_INTERFACES if self.database_url else [])]:
            description = f"interface={interface} of host={self.directory.name}"
            wait_until(partial(self.open_connection, interface), description, START_TIMEOUT_S).close()

    def wait_for_successor(self) -> None:
        """Waits until the gateway that started last is ready to take the socket directory over."""
        log_file = self.directory / f"gateway-{self.gateway_count}.log"
        wait_until(lambda: "Ready to take over" in log_file.read_text(), "the successor", START_TIMEOUT_S)

    def stop_predecessor(self, signal_number: signal.Signals) -> None:
        predecessor = self.processes.pop(f"gateway-{self.gateway_count - 1}")
        predecessor.send_signal(signal_number)
        predecessor.wait()

    def read_gateway_id(self) -> str:
        """Returns the name under which the nodes know the serving gateway."""
        log_file = self.directory / f"gateway-{self.gateway_count}.log"
        return wait_until(lambda: re.search(r"client_id=(\S+) is serving", log_file.read_text()), "the gateway's id")[1]

    def send_signal(self, signal_number: signal.Signals) -> None:
        for process in self.processes.values():
            process.send_signal(signal_number)

    def open_connection(self, interface: str) -> Connection:
        name = self.directory.name
        if interface in self.ports:
            return ApplicationConnection(interface, name, self.ports[interface])
        connection_type = RespConnection if interface == "resp" else UnixHttpConnection
        connection = connection_type(name, self.directory / f"{interface}.sock")
        # A new connection joins its host's session without a probe.
        connection.opened_at = None
        return connection
