# Django's tests read and deleted the real database's rows

- **Found by:** a tester who followed the manual as a newcomer.
- **How it showed:** under `manage.py test`, a view returned the real product 1, and `get_client().delete` removed a real row.
- **Cause:** the runner replaces the database of an alias, and nothing replaced `URL`.
- **Fix:** in tests `TEST_URL` applies, which is `None` by default. A changed `NAME` is not enough to detect them, because a run of only `SimpleTestCase` creates no database; `setup_test_environment()` counts too. A client that was created before the tests refuses its calls.
- **Test:** `test_django_releases.py::test_test_runner_never_reaches_real_database`.
- **Cost:** tests that should use a cluster must set `TEST_URL`.
