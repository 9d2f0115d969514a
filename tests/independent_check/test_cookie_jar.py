"""A jar that kept more cookies than a browser does would hide violations."""

import unittest

from .cookie_jar import MAX_COOKIE_BYTES, MAX_COOKIE_COUNT, CookieJar


class CookieJarTest(unittest.TestCase):
    def setUp(self) -> None:
        self.jar = CookieJar()

    def test_lifetime_begins_when_response_arrives(self) -> None:
        self.jar.store_cookies(["a=1; Expires=Thu, 01 Jan 1970 00:00:00 GMT; max-age=6", "b=2"], 10)
        self.assertEqual(self.jar.format_header("/user", 15.9), "a=1; b=2")
        self.assertEqual(self.jar.format_header("/user", 16), "b=2")

    def test_last_response_replaces_and_deletes(self) -> None:
        self.jar.store_cookies(["a=new", "b=1", "c=1"], 1)
        self.jar.store_cookies(["a=old; Path=/", "b=; Max-Age=0", "c=; Expires=Thu, 01 Jan 1970 00:00:00 GMT"], 2)
        self.assertEqual(self.jar.format_header("/user", 2), "a=old")

    def test_omits_secure_oversized_and_other_paths(self) -> None:
        self.jar.store_cookies(["a=1; Secure", "b=" + "x" * MAX_COOKIE_BYTES, "c=1; Path=/us", "d=1; Path=/user"], 1)
        self.assertEqual(self.jar.format_header("/user", 1), "d=1")

    def test_evicts_oldest_cookie(self) -> None:
        headers = [f"name{index}=1" for index in range(MAX_COOKIE_COUNT + 1)]
        self.jar.store_cookies(headers, 1)
        self.assertEqual(self.jar.format_header("/user", 1), "; ".join(headers[1:]))
