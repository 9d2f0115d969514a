"""One table of request sequences, which Django, Express and Spring must all pass.

Server B has cached an old count before each sequence, and its invalidations are delayed. So it returns the new count
only if the user's cookies require that.
"""

import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import pytest
from harness import Cluster, Database, expect_failure, wait_until
from harness.shops import Browser, Response, run_servers

FRAMEWORKS = ["django", "express", "spring"]
ROUND_COUNT = 3
# Longer than the lifetime of every cookie that has one.
IDLE_S = 31
SCHEMA = """
    CREATE TABLE product (id int PRIMARY KEY, edit_count int); INSERT INTO product VALUES (1, 0);
    CREATE FUNCTION increment_count() RETURNS void LANGUAGE sql
        AS 'UPDATE public.product SET edit_count = edit_count + 1'"""


def fetch_success(send_request: Callable[[], Response]) -> Response:
    """Repeats a refused request."""
    return wait_until(lambda: (response := send_request()).status < 400 and response, "the request succeeds")


@dataclass
class Shop:
    database: Database
    cluster: Cluster
    port_a: int
    port_b: int

    def send_to_a(self, user: Browser, path: str, method: str = "GET") -> Response:
        return fetch_success(lambda: user.send_request(self.port_a, path, method))

    def read_at_b(self, user: Browser) -> int:
        return int(fetch_success(lambda: user.send_request(self.port_b, "/plain/read")).text)

    def get_committed_count(self) -> int:
        return int(self.database.run_sql("SELECT edit_count FROM product")[0][0])

    def fill_b(self) -> None:
        expected_count = self.get_committed_count()
        fetch_success(lambda: Browser().send_request(self.port_b, "/plain/read", "POST"))
        wait_until(lambda: all(self.read_at_b(Browser()) == expected_count for _ in range(5)), "B has the count")

    def edit_as_other_user(self) -> None:
        """Leaves the new count in A's cache."""
        self.database.run_sql("SELECT increment_count()")
        for _ in range(3):
            self.send_to_a(Browser(), "/plain/read", "POST")

    def restore_dump(self) -> None:
        """Restores all.dump, which must precede every edit."""
        self.cluster.run_command("down")
        self.database.run_program("pg_restore", "--clean", "--single-transaction", "--dbname=postgres", "all.dump")
        self.cluster.run_command("up")
        for port in self.port_a, self.port_b:
            wait_until(lambda: Browser().send_request(port, "/plain/read", "POST").text == "0", f"{port=} recovers")


# It returns the lowest count that the user's next read may return.
Sequence = Callable[[Shop, Browser], int]


def edit_count(style: str, method: str, shop: Shop, user: Browser, action: str = "edit") -> int:
    shop.send_to_a(user, f"/{style}/{action}", method)
    return shop.get_committed_count()


def read_new_count(style: str, shop: Shop, user: Browser) -> int:
    shop.edit_as_other_user()
    return int(shop.send_to_a(user, f"/{style}/read").text)


def read_and_redirect(shop: Shop, user: Browser) -> int:
    shop.edit_as_other_user()
    seen_count = int(shop.send_to_a(Browser(), "/plain/read").text)
    shop.send_to_a(user, "/redirected/read")
    return seen_count


def follow_with_idle_time(sequence: Sequence, shop: Shop, user: Browser) -> int:
    count = sequence(shop, user)
    user.advance_time(IDLE_S)
    return count


def precede_with_idle_writer(sequence: Sequence, shop: Shop, user: Browser) -> int:
    shop.send_to_a(user, "/plain/nothing", "POST")
    user.advance_time(IDLE_S)
    return sequence(shop, user)


def overlap_with_slow_read(sequence: Sequence, shop: Shop, user: Browser) -> int:
    """The slow response arrives last, with the oldest token."""
    slow_response = fetch_success(lambda: user.fetch_response(shop.port_b, "/plain/read"))
    count = sequence(shop, user)
    user.store_cookies(slow_response)
    return count


def overlap_many_reads(shop: Shop, user: Browser) -> int:
    responses = []
    start_s = time.monotonic()
    for _ in range(20):
        shop.edit_as_other_user()
        responses.append(fetch_success(lambda: user.fetch_response(shop.port_a, "/plain/read")))
    for response in reversed(responses):
        user.store_cookies(response)
    # The token, the marker of overflow, and 8 markers for each interval of 6 s that the requests have touched.
    assert len(user.cookies) <= 2 + 8 * (2 + (time.monotonic() - start_s) // 6)
    return int(responses[-1].text)


def edit_after_headers_and_overlapping_read(shop: Shop, user: Browser) -> int:
    """The SQL stands for what the streamed response does after the other request."""
    shop.send_to_a(user, "/streamed/nothing")
    shop.read_at_b(user)
    shop.database.run_sql("SELECT increment_count()")
    return shop.get_committed_count()


def resume_bare_token(shop: Shop, user: Browser) -> int:
    """Earlier releases of the Python and Node packages stored a token without an id."""
    token = shop.send_to_a(Browser(), "/plain/edit-and-export", "POST").text
    user.cookies["fencecache_session"] = token, IDLE_S
    return shop.get_committed_count()


def resume_writing_cookie(shop: Shop, user: Browser) -> int:
    """They also set this cookie alone."""
    user.cookies["fencecache_writing"] = "1", IDLE_S
    return edit_count("plain", "POST", shop, Browser())


def resume_forged_token(shop: Shop, user: Browser) -> int:
    user.cookies["fencecache_session"] = ".forged", IDLE_S
    return edit_count("plain", "POST", shop, Browser())


EDIT = partial(edit_count, "plain", "POST")
READ = partial(read_new_count, "plain")
SEQUENCES: dict[str, Sequence] = {
    "edit": EDIT,
    **{f"{style} GET that edits": partial(edit_count, style, "GET")
       for style in ["plain", "redirected", "async", "streamed"]},
    **{f"{style} read": partial(read_new_count, style) for style in ["plain", "async", "streamed"]},
    "redirected read": read_and_redirect,
    "edit, idle": partial(follow_with_idle_time, EDIT),
    "read, idle": partial(follow_with_idle_time, READ),
    "streamed read, idle": partial(follow_with_idle_time, partial(read_new_count, "streamed")),
    "write, idle, read": partial(precede_with_idle_writer, READ),
    "edit during slow read": partial(overlap_with_slow_read, EDIT),
    "edit and idle during slow read": partial(overlap_with_slow_read, partial(follow_with_idle_time, EDIT)),
    "read during slow read": partial(overlap_with_slow_read, READ),
    "write, idle, read during slow read": partial(precede_with_idle_writer, partial(overlap_with_slow_read, READ)),
    "many overlapping reads": overlap_many_reads,
    "edit after headers and an overlapping read": edit_after_headers_and_overlapping_read,
    "exported token without an id": resume_bare_token,
    "writing cookie alone": resume_writing_cookie,
    "forged token": resume_forged_token,
}


@pytest.fixture(name="shop")
def start_shop(framework: str, directory: Path, database: Database, cluster: Cluster) -> Iterator[Shop]:
    database.run_sql(SCHEMA)
    database.serve_table("product", cluster)
    with run_servers(framework, directory, database, cluster) as ports:
        cluster.run_command("stop", "relay-1")
        yield Shop(database, cluster, *ports)


def list_violations(shop: Shop, sequences: dict[str, Sequence]) -> list[str]:
    violations = []
    for name, sequence in sequences.items():
        for _ in range(ROUND_COUNT):
            shop.fill_b()
            user = Browser()
            expected_count = sequence(shop, user)
            if (count := shop.read_at_b(user)) < expected_count:
                violations.append(f"{name}: {count=} {expected_count=}")
    return violations


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_user_reads_own_edits_and_never_goes_backward(shop: Shop) -> None:
    assert list_violations(shop, SEQUENCES) == []
    for path in ["/plain/nothing", "/async/nothing", "/redirected/nothing"]:
        assert shop.send_to_a(Browser(), path).cookie_headers == []


@pytest.mark.parametrize("framework", FRAMEWORKS)
def test_user_gets_error_and_continues_after_lost_commits(shop: Shop) -> None:
    shop.database.run_program("pg_dump", "--format=custom", "--file=all.dump")
    expected_results = {
        "/plain/read": (503, False),
        "/plain/read-or-placeholder": (200, True),
        "/streamed/read-or-placeholder": (200, True),
    }
    users = {path: Browser() for path in expected_results}
    for user in users.values():
        EDIT(shop, user)
        shop.read_at_b(user)
        user.advance_time(IDLE_S)
    shop.restore_dump()

    for path, user in users.items():
        response = user.send_request(shop.port_a, path)
        assert (response.status, response.text == "placeholder") == expected_results[path]
        wait_until(lambda: user.send_request(shop.port_b, path).text == "0", "the user can continue")


@expect_failure("no cookie can follow the headers, and no library sees every write", is_race=True)
@pytest.mark.parametrize("framework, style, action", [
    ("django", "plain", "edit-undetected"), ("express", "plain", "edit-undetected"), ("spring", "flushed", "edit")])
def test_user_reads_undeclared_edit_of_get(shop: Shop, style: str, action: str) -> None:
    assert list_violations(shop, {action: partial(edit_count, style, "GET", action=action)}) == []
