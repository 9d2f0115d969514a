"""Limits of a user's session that follow from a streamed response, which sets no cookie after its headers."""

import pytest
from harness import expect_failure
from harness.shops import Browser
from test_user_sessions import EDIT, IDLE_S, Shop, list_violations, start_shop  # noqa: F401

pytestmark = pytest.mark.parametrize("framework", ["express"])


@expect_failure("the cookie of a running write expires, and the other request observes its commit id", is_race=True)
def test_user_reads_late_edit_of_overlapped_streamed_response(shop: Shop) -> None:
    def edit_late(shop: Shop, user: Browser) -> int:
        """The SQL stands for what the streamed response does after the other request."""
        shop.send_to_a(user, "/streamed/nothing")
        user.advance_time(IDLE_S)
        shop.read_at_b(user)
        shop.database.run_sql("SELECT increment_count()")
        return shop.get_committed_count()

    assert list_violations(shop, {"late edit": edit_late}) == []


@expect_failure("only the process in which a token has failed knows that")
def test_user_of_streamed_pages_fails_once_after_lost_commits(shop: Shop) -> None:
    user = Browser()
    shop.database.run_program("pg_dump", "--format=custom", "--file=all.dump")
    EDIT(shop, user)
    shop.read_at_b(user)
    shop.restore_dump()
    user.send_request(shop.port_a, "/streamed/read-or-placeholder")

    assert user.send_request(shop.port_b, "/streamed/read-or-placeholder").text == "0"
