"""Real processes for black-box tests. A failed set-up step raises anything but AssertionError."""

from .cluster import FENCECACHE, Cluster, open_temporary_cluster
from .database import Database
from .endpoint import Endpoint
from .markers import expect_failure
from .polling import wait_until
from .ports import find_free_port

__all__ = [
    "FENCECACHE",
    "Cluster",
    "Database",
    "Endpoint",
    "expect_failure",
    "find_free_port",
    "open_temporary_cluster",
    "wait_until",
]
