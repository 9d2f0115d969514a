"""The marker of a known issue."""

import pytest


def expect_failure(reason: str, is_race: bool = False) -> pytest.MarkDecorator:
    """Requires the test's assertion to fail. With is_race, it may also pass."""
    return pytest.mark.xfail(reason=reason, raises=AssertionError, strict=not is_race)
