"""These tests need the database and the cluster that tests/test_client_packages.py of the project starts."""

import os
from collections.abc import Iterator

import django
import pytest

from fencecache import Client

django.setup()


@pytest.fixture(name="client")
def connect_client() -> Iterator[Client]:
    client = Client.from_url(os.environ["GATEWAY_URL"], os.environ["CREDENTIAL_FILE"])
    yield client
    client.close()
