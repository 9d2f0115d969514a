# `record_write()` inside `atomic()` had no effect after the commit

- **Found by:** a tester of the client packages.
- **Symptom:** All 20 reads after the commit missed the write.
- **Cause:** A read inside the transaction used up the probe, since only detected statements marked the transaction.
- **Fix:** Detected statements call `record_write` too. It remembers each connection that has a transaction, so another thread's read cannot use up the probe either.
- **Test:** `test_observes_write_that_is_recorded_inside_transaction` and `test_observes_commit_after_read_on_thread_of_same_scope`.
