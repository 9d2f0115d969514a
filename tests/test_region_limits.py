"""What two regions cannot guarantee to a caller without a token."""

import json

import pytest
from harness import expect_failure
from test_regions import Regions, start_regions  # noqa: F401


@pytest.mark.slow
@expect_failure("the gateways of each region are their own session", is_race=True)
def test_caller_without_token_reads_own_write_in_other_region(regions: Regions) -> None:
    regions.remote.call_gateway("GET", "product:1")
    reader = regions.remote.connect_gateway()

    for index in range(30):
        for _ in range(3):
            reader.get("product:1")
        regions.home.commit_title(str(index))

        assert json.loads(reader.get("product:1") or "{}").get("title") == str(index)
