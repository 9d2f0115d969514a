# Django's fallback gave absent and stale rows, and rolled back the caller

- **Found by:** a tester of the connectors, and a tester of earlier leads.
- **How it showed:** an existing row was absent during a table rewrite. A row was 8 s stale after a wait for a lock, and 6 s stale on a lagging standby. A refusal inside `atomic()` silently rolled back the application's order.
- **Cause:** the package ran the ORM's queries on the application's connection, with its own locks and snapshot. That copy lacked the lock order, the timeout and the standby check of `read_values`.
- **Fix:** the package calls `read_values` on a connection of its own, and decodes the same JSON as from the cache. The caller waits 3 s at most, and discards a later answer.
- **Test:** `clients/python/tests/test_fallback.py`; for the standby, `ReadValuesIT`.
- **Cost:** a process opens up to `MAX_FALLBACK_READS` further connections during an outage. A role other than the installer's needs two grants.
