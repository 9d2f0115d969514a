"""PostgreSQL servers that Patroni manages, each on its own host."""

import json
import shutil
import signal
import subprocess
import urllib.error
import urllib.request
from pathlib import Path
from typing import Any

import psycopg

from .hosts import SUBNET, Host
from .polling import wait_until

HTTP_CLIENT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
AS_POSTGRES = ["setpriv", "--reuid=postgres", "--regid=postgres", "--init-groups", "--reset-env"]


def get_member_name(host: Host) -> str:
    return f"pg{host.number}"


class PatroniCluster:
    """A cluster in synchronous_mode, whose first host begins as the leader."""

    def __init__(self, directory: Path, hosts: list[Host], etcd_host: Host, is_strict: bool) -> None:
        self.directory = directory
        self.hosts = hosts
        self.etcd_host = etcd_host
        self.is_strict = is_strict

    def start_cluster(self) -> None:
        url = f"http://{self.etcd_host.address}:2379"
        self.etcd_host.start_process("etcd", [
            "etcd", f"--data-dir={self.directory / 'etcd'}", "--enable-v2", f"--listen-client-urls={url}",
            f"--advertise-client-urls={url}"])
        wait_until(lambda: HTTP_CLIENT.open(f"{url}/health", timeout=1), "etcd answers")
        for host in self.hosts:
            self.write_configuration(host)
            self.start_member(host)
            self.wait_for_leader()
        self.wait_for_standbys(len(self.hosts) - 1)

    def write_configuration(self, host: Host) -> None:
        directory = self.directory / get_member_name(host)
        directory.mkdir()
        shutil.chown(directory, "postgres", "postgres")
        (directory / "patroni.yml").write_text(json.dumps({
            "scope": "shop", "name": get_member_name(host), "watchdog": {"mode": "off"},
            "restapi": {"listen": f"{host.address}:8008", "connect_address": f"{host.address}:8008"},
            "etcd": {"host": f"{self.etcd_host.address}:2379"},
            # Only the first three members can be promoted.
            "tags": {"nofailover": host not in self.hosts[:3], "nosync": host not in self.hosts[:3]},
            "bootstrap": {
                "dcs": {
                    "ttl": 20, "loop_wait": 2, "retry_timeout": 8, "synchronous_mode": True,
                    "synchronous_mode_strict": self.is_strict,
                    "postgresql": {"use_pg_rewind": True, "parameters": {
                        "max_connections": 300, "wal_keep_size": "256MB", "unix_socket_directories": ""}}},
                "initdb": [{"encoding": "UTF8"}, "data-checksums", "no-sync"],
                "pg_hba": [f"host {database} all {SUBNET} trust" for database in ("all", "replication")]},
            "postgresql": {
                "listen": f"{host.address}:5432", "connect_address": f"{host.address}:5432",
                "data_dir": str(directory / "data"), "pgpass": str(directory / "pgpass"),
                "bin_dir": str(max(Path("/usr/lib/postgresql").glob("*/bin"))),
                "basebackup": {"checkpoint": "fast", "max-rate": "8M"},
                "authentication": {"superuser": {"username": "postgres", "password": "test"},
                                   "replication": {"username": "replicator", "password": "test"}}}}))

    def start_member(self, host: Host) -> None:
        configuration_file = self.directory / get_member_name(host) / "patroni.yml"
        host.start_process("patroni", [*AS_POSTGRES, "patroni", str(configuration_file)])

    def stop_member(self, host: Host) -> None:
        host.stop_process("patroni", signal.SIGTERM)

    def crash_postgres(self, host: Host) -> None:
        pid = (self.directory / get_member_name(host) / "data" / "postmaster.pid").read_text().split()[0]
        subprocess.run([*host.prefix, "bash", "-c", f"kill -KILL {pid} $(</proc/{pid}/task/{pid}/children)"])

    def reinitialize_member(self, host: Host) -> None:
        self.call_api(host, "/reinitialize", {"force": True})
        wait_until(lambda: get_member_name(host) not in self.list_standby_states(), "the standby has stopped")

    def switch_leader(self) -> Host:
        """Switches to the synchronous standby, and returns it."""
        leader = self.wait_for_leader()
        candidate = self.wait_for_synchronous_standby()
        self.call_api(leader, "/switchover",
                      {"leader": get_member_name(leader), "candidate": get_member_name(candidate)})
        wait_until(lambda: self.find_leader() is candidate, "the candidate leads")
        return candidate

    def call_api(self, host: Host, path: str, body: dict[str, Any] | None = None) -> str:
        data = None if body is None else json.dumps(body).encode()
        with HTTP_CLIENT.open(f"http://{host.address}:8008{path}", data, 60 if data else 1) as response:
            return str(response.read().decode())

    def find_member(self, path: str) -> Host | None:
        """Returns the host whose health check at path succeeds."""
        for host in self.hosts:
            try:
                if "patroni" in host.processes and self.call_api(host, path):
                    return host
            except OSError:
                continue
        return None

    def find_leader(self) -> Host | None:
        return self.find_member("/primary")

    def wait_for_leader(self) -> Host:
        return wait_until(self.find_leader, "Patroni has a leader")

    def wait_for_synchronous_standby(self) -> Host:
        def find_standby() -> Host | None:
            host = self.find_member("/synchronous")
            return host if host and self.list_standby_states().get(get_member_name(host)) == "sync" else None

        return wait_until(find_standby, "Patroni has a synchronous standby")

    def wait_for_standbys(self, standby_count: int) -> None:
        wait_until(lambda: len(self.list_standby_states()) == standby_count, f"standby_count={standby_count}", 300)
        self.wait_for_synchronous_standby()

    def list_standby_states(self) -> dict[str, str]:
        """Returns the sync_state of each streaming standby, by member name."""
        try:
            return dict(self.run_sql(
                "SELECT application_name, sync_state FROM pg_stat_replication WHERE state = 'streaming'"
                " AND application_name ~ '^pg[0-9]+$'"))
        except psycopg.OperationalError as error:
            raise OSError("the leader does not answer") from error

    def run_sql(self, statement: str, user: str = "postgres", database: str = "postgres") -> list[Any]:
        with psycopg.connect(host=self.wait_for_leader().address, user=user, dbname=database, connect_timeout=5,
                             autocommit=True) as connection:
            cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else []
