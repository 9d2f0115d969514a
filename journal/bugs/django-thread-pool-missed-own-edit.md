# A read in a Django request's thread pool missed the user's edits

- **Found by:** a tester of the client packages.
- **Symptom:** In a `ThreadPoolExecutor`, 17 to 20 of 20 reads had the old row. A write there went unnoticed too.
- **Cause:** A new thread has no scope, and nothing says for which request it works.
- **Fix:** A read or write without a scope counts for all active scopes of the process. Such a read also probes for 6 s after a read of the database fallback without a scope.
- **Test:** `test_scope.py`, and the asynchronous sequences of `test_user_sessions.py`.
- **Cost:** A background thread without `open_scope()` makes the requests that overlap its reads and writes probe.
