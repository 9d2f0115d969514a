import time
import urllib.error
from pathlib import Path

from harness import Cluster, Database
from test_spring import Browser, run_shop


def fetch_client_version(browser: Browser) -> int | None:
    """Returns None for status 503."""
    try:
        return browser.fetch_number("/client-version")
    except urllib.error.HTTPError as error:
        if error.code != 503:
            raise
        return None


def wait_for_missing_row(browser: Browser) -> None:
    deadline = time.monotonic() + 300
    while fetch_client_version(browser) != 0:
        if time.monotonic() > deadline:
            raise TimeoutError("the client bean did not return version=0 after the restore")
        time.sleep(0.05)


def test_client_bean_returns_no_older_version_than_template(
        directory: Path, database: Database, cluster: Cluster) -> None:
    database.run_sql("CREATE TABLE product (id int PRIMARY KEY, edit_count int); INSERT INTO product VALUES (1, 0)")
    database.serve_table("product", cluster)
    with run_shop("ClientBeanShop", directory, database, cluster) as shop_url:
        browser = Browser(shop_url)
        cluster.run_command("stop", "relay-1")
        for _ in range(50):
            browser.fetch_number("/client-version")
        database.run_sql("UPDATE product SET edit_count = 1")
        template_version = browser.fetch_number("/template-version")

        assert browser.fetch_number("/client-version") >= template_version


def test_each_user_of_client_bean_gets_error_after_lost_commit(
        directory: Path, database: Database, cluster: Cluster) -> None:
    cluster.start_nodes("--replicas=0")
    cluster.run_command("backup", directory / "store.backup")
    cluster.run_command("put", "product:1", "lost")
    with run_shop("ClientBeanShop", directory, database, cluster) as shop_url:
        browser = Browser(shop_url)
        if browser.fetch_number("/client-version") == 0:
            raise RuntimeError("the user did not see the commit")
        cluster.stop_nodes()
        cluster.run_command("restore", directory / "store.backup")
        cluster.run_command("up")
        wait_for_missing_row(Browser(shop_url))

        assert fetch_client_version(browser) is None
