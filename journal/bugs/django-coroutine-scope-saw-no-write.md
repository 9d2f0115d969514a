# `open_scope()` in a coroutine saw no write

- **Found by:** a tester of the client packages.
- **Symptom:** After `aupdate()`, 18 of 20 reads had the old row.
- **Cause:** The scope wrapped the event loop's connection, and the ORM uses another thread's.
- **Fix:** Every connection is observed from its creation, and reports to the current scope.
- **Test:** `test_observes_write_in_coroutine`.
