"""A local cluster, managed through the command line, and two Java application processes."""

import json
import os
import shutil
import signal
import ssl
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

import harness
from harness import find_free_port, wait_until

from .applications import HOSTS, ApplicationHost, build_applications
from .connections import HOST, Connection, HttpConnection, JavaConnection, RespConnection
from .record import UNCACHED_PREFIX

PROJECT_DIRECTORY = harness.FENCECACHE.parent
DRIVER_SOURCE = "tools/independent-check/src/main/java/dev/fencecache/independentcheck/ClientDriver.java"
NEAR_CACHE_BYTES = {"client-1": 32 << 20, "client-2": 0}
DRIVERS = list(NEAR_CACHE_BYTES)
GATEWAYS = ["gateway-1", "gateway-2", "gateway-3"]
ZONES = ["zone-1", "zone-2", "zone-3"]
BUSY_GATEWAY = GATEWAYS[0]
DEFAULT_SETTINGS = {"cache_threads": 2, "store_min_log": "8MiB"}


def find_zone(process: str) -> str:
    """Each role's processes take the zones in turn."""
    return ZONES[(int(process.rpartition("-")[2]) - 1) % len(ZONES)]


class Cluster:
    def __init__(self, directory: Path, settings: dict[str, Any], has_zones: bool = False) -> None:
        self.has_zones = has_zones
        self.has_applications = False
        self.has_listings = False
        self.hosts: dict[str, ApplicationHost] = {}
        self.directory = directory
        self.settings = settings
        self.checkout = PROJECT_DIRECTORY
        # A request id lasts 10 minutes, and a resend can wait 85 s in a paused process.
        self.max_resend_age_s = 500
        # An early release has no views, no DB.SYNC and no session across gateways.
        self.is_early_release = False
        self.uses_postgres = False
        self.tls_context: ssl.SSLContext | None = None
        self.data_directory = directory / "cluster"
        self.secrets_directory = self.data_directory / "secrets"
        self.nodes: dict[str, dict[str, Any]] = {}
        self.drivers: dict[str, subprocess.Popen[bytes]] = {}
        self.driver_ports: dict[str, int] = {}

    def get_program(self) -> str:
        return str(self.checkout / "fencecache")

    def get_launcher(self) -> harness.Cluster:
        return harness.Cluster(self.data_directory, self.checkout / "fencecache")

    def try_command(self, *arguments: str) -> subprocess.CompletedProcess[bytes]:
        result = self.get_launcher().run_command(*arguments, check=False)
        return subprocess.CompletedProcess(arguments, result.returncode, result.stdout.encode(), result.stderr.encode())

    def run_command(self, *arguments: str) -> None:
        self.get_launcher().run_command(*arguments)
        self.nodes = self.get_launcher().read_nodes()

    def start_nodes(self, *options: str) -> None:
        settings = {"uncached_prefixes": [UNCACHED_PREFIX], "fault_injection": True}
        # Only the callers that use TLS present credentials.
        settings["authentication"] = self.settings.get("tls", False)
        counts = ["--relays=2", f"--gateways={len(GATEWAYS)}"]
        if self.has_zones:
            counts.append(f"--zone-count={len(ZONES)}")
        self.get_launcher().start_with_settings(DEFAULT_SETTINGS | self.settings | settings, *counts, *options)
        self.nodes = self.get_launcher().read_nodes()
        if self.settings.get("tls"):
            self.tls_context = ssl.create_default_context(cafile=self.secrets_directory / "ca.pem")

    def read_credential(self, name: str) -> str:
        return self.get_launcher().read_credential(name)

    def list_seeds(self) -> list[str]:
        return [f"{HOST}:{self.nodes[node_id]['port']}" for node_id in self.list_nodes("cache")]

    def create_environment(self, process: str) -> dict[str, str]:
        return os.environ | ({"FENCECACHE_ZONE": find_zone(process)} if self.has_zones else {})

    def start_hosts(self, database_url: str | None) -> None:
        build_directory = self.directory / "applications"
        build_applications(build_directory, self.checkout / DRIVER_SOURCE)
        secrets_directory = self.secrets_directory if self.tls_context else None
        for name in HOSTS:
            self.hosts[name] = ApplicationHost(
                self.directory / name, build_directory, self.list_seeds(), secrets_directory,
                self.create_environment(name), database_url)
            self.hosts[name].start_processes()
        for host in self.hosts.values():
            host.wait_until_serving()

    def configure_fallback(self, database_url: str) -> None:
        """Restarts the applications whose fallback reads another server than `database_url`."""
        hosts = [host for host in self.hosts.values() if host.database_url != database_url]
        for host in hosts:
            host.start_fallback_applications(database_url)
        for host in hosts:
            host.wait_until_serving()

    def start_driver(self, name: str) -> None:
        self.driver_ports[name] = find_free_port()
        java_home = os.environ.get("CLIENT_JAVA_HOME", os.environ["JAVA_HOME"])
        java = [f"{java_home}/bin/java", "-Xmx256m", "-XX:+UseSerialGC"]
        if self.tls_context:
            java.append(f"-Dsecrets.directory={self.secrets_directory}")
        arguments = [str(self.driver_ports[name]), name, str(NEAR_CACHE_BYTES[name]), *self.list_seeds()]
        source = self.checkout / DRIVER_SOURCE
        with (self.data_directory / "logs" / f"{name}.log").open("ab") as log:
            self.drivers[name] = subprocess.Popen(
                [*java, str(source), *arguments], stdout=log, stderr=log, env=self.create_environment(name))
        wait_until(lambda: self.open_connection("java", name), f"driver={name}")

    def stop_processes(self) -> None:
        for driver in self.drivers.values():
            driver.kill()
            driver.wait()
        for host in self.hosts.values():
            host.send_signal(signal.SIGKILL)
        self.get_launcher().stop_nodes()
        shutil.rmtree(self.directory / "applications", ignore_errors=True)
        shutil.rmtree(self.data_directory / "nodes", ignore_errors=True)

    def list_nodes(self, role: str) -> list[str]:
        return [node_id for node_id, node in self.nodes.items() if node["role"] == role]

    def open_connection(self, interface: str, process: str) -> Connection:
        if process in self.hosts:
            return self.hosts[process].open_connection(interface)
        if interface == "java":
            return JavaConnection(process, self.driver_ports[process])
        port = self.nodes[process][f"{interface}_port"]
        connection: RespConnection | HttpConnection
        connection = RespConnection(process, port) if interface == "resp" else HttpConnection(process, port)
        if self.tls_context:
            connection.start_tls(self.tls_context)
            connection.present_credential(self.read_credential("commit"))
        if self.has_shared_session():
            connection.shared_session = "gateways"
        return connection

    def has_shared_session(self) -> bool:
        is_enabled = bool(self.settings.get("gateway", {}).get("shared_session", True))
        return is_enabled and not self.is_early_release

    def has_views(self) -> bool:
        return self.uses_postgres and not self.is_early_release

    def send_signal(self, process: str, signal_number: signal.Signals) -> None:
        if process in self.drivers:
            self.drivers[process].send_signal(signal_number)
        elif process in self.hosts:
            self.hosts[process].send_signal(signal_number)
        else:
            os.kill(self.nodes[process]["pid"], signal_number)

    def request_admin(self, node_id: str, path: str, body: bytes | None = None) -> str:
        scheme = "https" if self.tls_context else "http"
        node = self.nodes[node_id]
        request = urllib.request.Request(
            f"{scheme}://{node['host']}:{node['admin_port']}{path}",
            body,
            {"Authorization": f"Bearer {self.read_credential('admin')}"},
            method="PUT" if body else "GET",
        )
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=self.tls_context)
        )
        with opener.open(request, timeout=30) as response:
            return bytes(response.read()).decode()

    def set_faults(self, node_id: str, **faults: object) -> None:
        defaults = {
            "blocked_peer_ids": [],
            "send_delay_millis": 0,
            "clock_offset_millis": 0,
            "replica_lag_millis": 0,
            "outbox_records_per_second": -1,
        }
        self.request_admin(node_id, "/faults", json.dumps(defaults | faults).encode())

    def read_metric(self, node_id: str, name: str) -> float:
        lines = self.request_admin(node_id, "/metrics").splitlines()
        prefix = f"fencecache_{name}{{"
        return sum(float(line.split()[-1]) for line in lines if line.startswith(prefix))

    def find_primary(self, excluded_id: str | None = None) -> str:
        origins = {*self.list_nodes("primary_group"), *self.list_nodes("replica")} - {excluded_id}
        primaries: list[str] = []

        def poll_origins() -> list[str]:
            primaries.extend(node for node in origins if self.read_metric(node, "is_primary"))
            return primaries

        wait_until(poll_origins, "a primary")
        return primaries[0]
