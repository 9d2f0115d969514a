"""Builds the Python and Node packages, installs them outside the checkout, and runs their tests on a cluster."""

import json
import os
import shutil
import subprocess
import tomllib
from pathlib import Path

from harness import FENCECACHE, Cluster, Database

PROJECT_DIRECTORY = FENCECACHE.parent
PYTHON = PROJECT_DIRECTORY / ".tools/python-client/bin/python"


def run_program(directory: Path, environment: dict[str, str], *command: object) -> None:
    subprocess.run(list(map(str, command)), cwd=directory, env=os.environ | environment, check=True, timeout=900)


def describe_gateway(cluster: Cluster) -> dict[str, str]:
    return {
        "GATEWAY_URL": f"redis://127.0.0.1:{cluster.list_nodes('gateway')[0]['resp_port']}",
        "CREDENTIAL_FILE": str(cluster.directory / "secrets/commit.credential"),
    }


def test_python_package(directory: Path, database: Database, cluster: Cluster) -> None:
    source = Path(shutil.copytree(PROJECT_DIRECTORY / "clients/python", directory / "source"))
    site = directory / "site"
    pip_options = ["--quiet", "--no-index", "--no-deps", "--no-build-isolation"]
    run_program(directory, {}, PYTHON, "-m", "pip", "install", *pip_options, "--target", site, source)
    environment = {
        "DJANGO_SETTINGS_MODULE": "shop.settings",
        "PGPORT": str(database.port),
        "PYTHONPATH": f"{site}:{source / 'tests'}",
    }
    manage = [PYTHON, "-m", "django"]
    run_program(directory, environment, *manage, "migrate", "--run-syncdb")
    run_program(directory, environment, *manage, "fencecache", "--program", FENCECACHE, "install")
    database.serve_table("shop_note", cluster)
    run_program(directory, environment, *manage, "fencecache", "--program", FENCECACHE, "check")

    run_program(source, environment | describe_gateway(cluster), PYTHON, "-m", "pytest", "--tb=short", "tests")

    [requirement] = tomllib.loads((source / "pyproject.toml").read_text())["project"]["dependencies"]
    minimum_directory = PROJECT_DIRECTORY / ".tools" / f"redis-py-{requirement.removeprefix('redis>=')}"
    shutil.copytree(minimum_directory, site, dirs_exist_ok=True)
    database.run_sql("DELETE FROM shop_note")
    run_program(
        source, environment | describe_gateway(cluster), PYTHON, "-m", "pytest", "--tb=short", "tests/test_client.py",
        "tests/test_session.py", "tests/test_tls.py")


def test_node_package(directory: Path, database: Database, cluster: Cluster) -> None:
    source = Path(shutil.copytree(PROJECT_DIRECTORY / "clients/node", directory / "source", symlinks=True))
    tested_version = json.loads((source / "node_modules/ioredis/package.json").read_text())["version"]
    assert json.loads((source / "package.json").read_text())["dependencies"]["ioredis"] == f"^{tested_version}"
    run_program(source, {}, "npm", "pack", "--silent", "--offline")
    application = directory / "application"
    application.mkdir()
    (application / "package.json").write_text('{"type": "module"}')
    shutil.move(source / "test", application)
    # A test has no network, so the application gets the dependencies that the checkout has.
    package_directory = Path(shutil.move(source / "node_modules", application), "fencecache")
    package_directory.mkdir()
    run_program(package_directory, {}, "tar", "--strip-components=1", "-xf", *source.glob("*.tgz"))
    database.run_sql("CREATE TABLE note (id text PRIMARY KEY, text text NOT NULL, number bigint)")
    database.run_sql((application / "test/catalog.sql").read_text())
    cluster.run_command("postgres", "install", "--url", database.url, "--views", application / "test/views.json")
    database.run_sql("CREATE TABLE payload (id int PRIMARY KEY, body json)")
    cluster.run_command("postgres", "install", "--url", database.url, "--table", "payload")
    database.serve_table("note", cluster)
    generated = cluster.run_command("generate", "--typescript", "--url", database.url).stdout
    (application / "test/views.ts").write_text(generated)
    compiler_options = ["--strict", "--module", "nodenext", "--target", "es2022"]
    run_program(application, {}, "node_modules/.bin/tsc", *compiler_options, "test/generated-types.test.ts")

    environment = {"PGPORT": str(database.port), **describe_gateway(cluster)}
    run_program(application, environment, "node", "--test", *application.glob("test/*.test.js"))
