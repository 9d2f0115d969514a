"""Two clusters on one database. The remote one reads from its own standby."""

import contextlib
import json
import shutil
import ssl
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import psycopg
import pytest
import redis
from harness import FENCECACHE, Cluster, wait_until
from harness.database import find_program_directory
from harness.gateway import put_value
from harness.hosts import SUBNET, Host, enter_private_network
from harness.patroni import AS_POSTGRES


class Region:
    """A cluster whose primary origin runs on primary_host, and whose other nodes run on host."""

    def __init__(self, directory: Path, primary_host: Host, host: Host) -> None:
        self.cluster = Cluster(directory)
        self.config_file = directory / "fencecache.json"
        self.primary_host = primary_host
        self.host = host

    def run_command(self, *arguments: str) -> None:
        subprocess.run([*self.primary_host.prefix, str(FENCECACHE), *arguments], check=True, timeout=300)

    def start_nodes(self, *options: str) -> None:
        self.run_command(
            "init", f"--output={self.cluster.directory}", f"--primary-hosts={self.primary_host.address}",
            f"--hosts={self.host.address}", "--relays=1", "--caches=1", "--gateways=1", "--cache-memory=64MiB",
            "--asynchronous-standbys=never_promoted", *options)
        for member in self.list_members():
            host = self.host if member["host"] == self.host.address else self.primary_host
            host.start_process(f"{self.cluster.directory.name}-{member['id']}", [
                str(FENCECACHE), "node", f"--config={self.config_file}", f"--id={member['id']}",
                f"--data-dir={self.cluster.directory / 'data'}"])

    def list_members(self) -> list[dict[str, Any]]:
        return list(json.loads(self.config_file.read_text())["members"])

    def connect_gateway(self) -> redis.Redis:
        member = next(member for member in self.list_members() if member["role"] == "gateway")
        return redis.Redis(
            member["host"], member["resp_port"], password=self.cluster.read_credential("commit"), socket_timeout=60,
            ssl=True, ssl_cert_reqs=ssl.CERT_REQUIRED, ssl_ca_certs=str(self.cluster.directory / "secrets" / "ca.pem"),
            single_connection_client=True)

    def call_gateway(self, *arguments: str | bytes) -> Any:
        """Repeats the command until it succeeds."""
        return wait_until(lambda: self.try_command(*arguments), f"command={arguments!r} succeeds")[0]

    def try_command(self, *arguments: str | bytes) -> list[Any]:
        """Returns a list with the reply, or an empty one after an error."""
        with contextlib.suppress(redis.RedisError):
            return [self.connect_gateway().execute_command(*arguments)]
        return []

    def commit_title(self, title: str) -> bytes:
        """Returns a token that covers the commit."""
        def try_commit() -> bytes:
            with contextlib.suppress(redis.RedisError):
                gateway = self.connect_gateway()
                put_value(gateway, "product:1", json.dumps({"title": title}))
                return bytes(gateway.execute_command("DB.TOKEN"))
            return b""

        return wait_until(try_commit, "a commit succeeds")


class Regions(NamedTuple):
    home: Region
    remote: Region


def run_sql(host: Host, statement: str) -> list[tuple[Any, ...]]:
    try:
        with psycopg.connect(host=host.address, user="postgres", autocommit=True) as connection:
            cursor = connection.execute(statement)
            return cursor.fetchall() if cursor.description else []
    except psycopg.OperationalError as error:
        raise OSError(f"host={host.address} does not answer") from error


def fetch_reserved_rows(host: Host) -> dict[str, bytes]:
    return {row[0]: row[1] for row in run_sql(host, "SELECT name, value FROM fencecache.reserved_row")}


def start_postgres(host: Host, directory: Path, program: str, *options: str) -> str:
    """Creates the server's files with program, and returns its URL."""
    directory.mkdir(0o700)
    shutil.chown(directory, "postgres")
    programs = find_program_directory()
    subprocess.run([*host.prefix, *AS_POSTGRES, programs / program, f"--pgdata={directory}", "--no-sync", *options],
                   check=True, timeout=300, stdout=subprocess.DEVNULL)
    (directory / "pg_hba.conf").write_text(f"host all,replication all {SUBNET} trust\n")
    host.start_process("postgres", [
        *AS_POSTGRES, str(programs / "postgres"), "-D", str(directory), "-h", host.address, "-k", ""])
    wait_until(lambda: run_sql(host, "SELECT 1"), "PostgreSQL answers")
    return f"jdbc:postgresql://{host.address}/postgres?user=postgres"


@pytest.fixture(name="regions")
def start_regions(directory: Path) -> Iterator[Regions]:
    home_host, remote_origin_host, remote_host = hosts = [Host(number, directory) for number in (1, 2, 3)]
    with enter_private_network(), contextlib.ExitStack() as cleanup:
        for host in hosts:
            host.power_on()
            cleanup.callback(host.power_off)
        primary_url = start_postgres(home_host, directory / "primary", "initdb", "--encoding=UTF8")
        run_sql(home_host, "CREATE TABLE product (id int PRIMARY KEY, title text)")
        regions = Regions(Region(directory / "home", home_host, home_host),
                          Region(directory / "remote", remote_origin_host, remote_host))
        regions.home.run_command("postgres", "install", f"--url={primary_url}", "--table=product", "--failover=manual")
        standby_url = start_postgres(remote_host, directory / "standby", "pg_basebackup", "--write-recovery-conf",
                                     "--checkpoint=fast", f"--host={home_host.address}")
        regions.home.start_nodes(f"--postgres-url={primary_url}")
        regions.remote.start_nodes(
            f"--postgres-url={primary_url}", f"--unpromotable-replica-url={standby_url}", "--region=eu")
        yield regions


def set_link(regions: Regions, is_up: bool) -> None:
    for host in regions.home.host, regions.remote.primary_host:
        host.set_link(regions.remote.host, is_up)


def test_regions_share_only_tokens_and_fail_independently(regions: Regions) -> None:
    home, remote = regions
    for writer, reader in (home, remote), (remote, home):
        for index in range(10):
            title = f"{writer.host.address} {index}"
            token = writer.commit_title(title)
            assert json.loads(reader.call_gateway("DB.GET", "product:1", "TOKEN", token)[0])["title"] == title
    for region in regions:
        region.run_command("config", "publish", f"--config={region.config_file}")
    wait_until(lambda: len(fetch_reserved_rows(home.host)) >= 4, "both gateways have joined a roster")
    rows = fetch_reserved_rows(home.host)
    assert sorted(rows) == ["gateways", "gateways/eu", "members", "members/eu"]
    assert remote.host.address.encode() not in rows["gateways"] + rows["members"]

    set_link(regions, is_up=False)
    wait_until(lambda: not remote.try_command("GET", "product:1"), "remote reads fail")
    token = home.commit_title("Desk")
    assert b"Desk" in home.call_gateway("GET", "product:1")
    with pytest.raises(redis.ResponseError):
        remote.connect_gateway().execute_command("DB.GET", "product:1", "TOKEN", token)
    assert fetch_reserved_rows(home.host)["gateways"] == rows["gateways"]

    set_link(regions, is_up=True)
    assert b"Desk" in remote.call_gateway("DB.GET", "product:1", "TOKEN", token)[0]
