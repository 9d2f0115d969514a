# `unix://` raised `TypeError` with redis-py versions that the package allowed

- **Found by:** a tester of the client packages.
- **Symptom:** `Client.from_url("unix://...")` failed at its first read with redis-py 4.3. So does 4.5.5.
- **Cause:** Their Unix connections take no connect timeout, and the tests ran only the newest version.
- **Fix:** The minimum is 4.6.0. The tests of the client run again on the version that `pyproject.toml` names. Node's tests run on exactly the oldest ioredis that its package allows, now 5.11.1.
- **Test:** `test_accepts_unix_url`, and `test_client_packages.py`.
