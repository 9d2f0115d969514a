"""Uses the archives as a user does, outside the checkout. scripts/test and scripts/package build them."""

import os
import re
import shutil
import subprocess
import tarfile
import zipfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import FENCECACHE, Cluster, Database

VERSION = "0.1.0"
README_PORT = 5432
# Stands for `sudo -u USER psql`, since the test's server has no Unix socket.
SUDO_FUNCTION = 'sudo() { PGHOST=127.0.0.1 PGUSER=$2 "${@:3}"; }\n'
TOOL_CLASS = re.compile(r"dev/fencecache/(tools|workload|benchmarks|simulator|simulatedruntime|postgres/local)/")


def unpack_archive(name: str, directory: Path) -> None:
    with tarfile.open(FENCECACHE.parent / f"target/{name}-{VERSION}.tar.gz") as archive:
        archive.extractall(directory)


@pytest.fixture(name="installation")
def install_server(directory: Path) -> Iterator[Cluster]:
    unpack_archive("fencecache", directory)
    home = directory / f"fencecache-{VERSION}"
    cluster = Cluster(home / ".fencecache", home / "fencecache")
    yield cluster
    cluster.stop_nodes()


@pytest.fixture(name="password_database")
def create_password_database(directory: Path) -> Iterator[Database]:
    database = Database(directory / "postgres", README_PORT)
    database.create_primary()
    # As on Debian, only the superuser needs no password.
    (database.directory / "pg_hba.conf").write_text(
        "host all postgres all trust\nhost all all all scram-sha-256\n")
    database.stop_server()
    database.start_server()
    yield database
    database.stop_server()


@pytest.mark.usefixtures("password_database")
def test_server_archive_runs_postgres_example_of_readme(installation: Cluster) -> None:
    home = installation.program.parent
    blocks = re.findall(r"```sh\n(.*?)```", (home / "README.md").read_text(), re.DOTALL)
    example = next(block for block in blocks if "postgres install" in block)
    expected_values = re.findall(r"^# (\{.*)", example, re.MULTILINE)

    output = subprocess.check_output(["bash", "-euc", SUDO_FUNCTION + example], cwd=home, text=True, timeout=600)

    assert "confirm_primary()" in output
    assert expected_values
    assert re.search(".*".join(map(re.escape, expected_values)), output, re.DOTALL)


def test_other_user_starts_with_the_start_up_cache_of_the_installation(directory: Path, installation: Cluster) -> None:
    options = ["--relays=1", "--caches=1", "--replicas=0"]
    assert "Creating the start-up cache" in installation.run_command("up", *options).stderr
    installation.stop_nodes()
    subprocess.run(["chmod", "-R", "a+rX", installation.program.parent / "aot"], check=True)
    home = directory / "home"
    home.mkdir()
    shutil.chown(home, "nobody")

    result = subprocess.run(
        ["sh", "-c", '"$0" up "$@" && "$0" down', installation.program, *options], user="nobody", cwd=home,
        env={**os.environ, "HOME": str(home), "XDG_CACHE_HOME": str(home)}, text=True, capture_output=True, timeout=600)

    assert result.returncode == 0, result.stderr
    assert "Creating the start-up cache" not in result.stderr


def test_tools_come_only_with_their_archive(directory: Path, installation: Cluster) -> None:
    library_directory = installation.program.parent / "lib"
    for jar in library_directory.iterdir():
        with zipfile.ZipFile(jar) as archive:
            assert not any(map(TOOL_CLASS.match, archive.namelist())), jar.name
    refusal = installation.run_command("simulate", check=False)
    assert refusal.returncode == 2
    assert f"fencecache-tools-{VERSION}.tar.gz" in refusal.stderr

    unpack_archive("fencecache-tools", directory)

    installation.run_command("simulate", "--seed-count=1")
    assert (installation.program.parent / "workloads/flash_sale.json").exists()
    classpath = (FENCECACHE.parent / "fencecache-tools/target/runtime-classpath.txt").read_text()
    expected_names = {Path(jar).name for jar in classpath.split(":")} | {f"fencecache-tools-{VERSION}.jar"}
    assert {jar.name for jar in library_directory.iterdir()} == expected_names
