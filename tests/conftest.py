import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import Cluster, Database


@pytest.fixture(name="directory")
def create_directory() -> Iterator[Path]:
    """Unlike tmp_path, it can be entered by the user postgres."""
    with tempfile.TemporaryDirectory(prefix="fencecache-") as name:
        Path(name).chmod(0o755)
        yield Path(name)


@pytest.fixture(name="database")
def start_database(directory: Path) -> Iterator[Database]:
    database = Database(directory / "postgres")
    database.create_primary()
    yield database
    database.stop_server()


@pytest.fixture(name="cluster")
def create_cluster(directory: Path) -> Iterator[Cluster]:
    cluster = Cluster(directory / "cluster")
    yield cluster
    cluster.stop_nodes()
