"""Real processes for black-box tests. A failed set-up step raises anything but AssertionError."""

from .cluster import FENCECACHE, Cluster
from .database import Database
from .endpoint import Endpoint
from .markers import expect_failure

__all__ = ["FENCECACHE", "Cluster", "Database", "Endpoint", "expect_failure"]
