import contextlib
import subprocess
import urllib.request
import zipfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import pytest
from harness import FENCECACHE, Cluster, Database

LAUNCH_SCRIPT = """
set -e; project_directory=$PWD; source scripts/lib/java.sh; select_java
"$JAVA_HOME/bin/javac" -cp "$0/BOOT-INF/lib/*" -d "$0/classes" "tests/programs/$1.java" $EXTRA_SOURCES
exec "$JAVA_HOME/bin/java" -Xmx512m -cp "$0/classes:$0/BOOT-INF/lib/*" "$@"
"""
SHOP_PROJECTS = {3: "examples/catalog", 4: "tools/catalog-boot4"}
PORT_MESSAGE = "Tomcat started on port "


@contextlib.contextmanager
def run_shop(
    class_name: str, directory: Path, database: Database, cluster: Cluster, *options: str, timeout_s: int = 60,
    boot_version: int = 3, extra_sources: Sequence[str] = ()
) -> Iterator[str]:
    """Runs the application class_name on the libraries of the example shop, and yields its URL."""
    with zipfile.ZipFile(FENCECACHE.parent / SHOP_PROJECTS[boot_version] / "target/catalog.jar") as archive:
        archive.extractall(directory / "shop")
    command = [
        "env", "EXTRA_SOURCES=" + " ".join(f"tests/programs/{name}.java" for name in extra_sources),
        "bash", "-c", LAUNCH_SCRIPT, str(directory / "shop"), class_name,
        "--server.address=127.0.0.1", "--server.port=0", f"--spring.datasource.url={database.url}",
        f"--fencecache.seeds=127.0.0.1:{cluster.list_nodes('cache')[0]['port']}",
        f"--fencecache.credential={cluster.read_credential('read')}", f"--fencecache.timeout={timeout_s}s",
        f"--fencecache.connect-timeout={timeout_s}s", *options]
    with subprocess.Popen(command, cwd=FENCECACHE.parent, stdout=subprocess.PIPE, text=True) as server:
        try:
            yield f"http://127.0.0.1:{read_port(server)}"
        finally:
            server.kill()


@pytest.fixture(name="shop_url")
def start_shop(directory: Path, database: Database, cluster: Cluster) -> Iterator[str]:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY, edit_count int); INSERT INTO product VALUES (1, 0)")
    database.serve_table("product", cluster)
    with run_shop("StreamingShop", directory, database, cluster) as shop_url:
        yield shop_url


def read_port(server: subprocess.Popen[str]) -> int:
    for line in server.stdout or ():
        print(line, end="")
        if PORT_MESSAGE in line:
            return int(line.split(PORT_MESSAGE)[1].split()[0])
    raise RuntimeError("the shop exited before it opened its port")


class Browser:
    """One user of the shop."""

    def __init__(self, shop_url: str) -> None:
        self.shop_url = shop_url
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor())

    def open_response(self, path: str) -> Any:
        return self.opener.open(self.shop_url + path, timeout=120)

    def fetch_number(self, path: str) -> int:
        with self.open_response(path) as response:
            return int(response.read())


@pytest.fixture(name="browser")
def open_browser(shop_url: str, cluster: Cluster) -> Browser:
    """The count is cached, and its invalidations are delayed."""
    browser = Browser(shop_url)
    cluster.run_command("stop", "relay-1")
    for _ in range(50):
        browser.fetch_number("/count")
    return browser


def test_user_sees_edit_before_end_of_response_marked_as_writing(browser: Browser) -> None:
    with browser.open_response("/edit") as edit_response:
        if edit_response.read(1) != b"1":
            raise RuntimeError("the edit changed no row")

        assert browser.fetch_number("/count") == 1
