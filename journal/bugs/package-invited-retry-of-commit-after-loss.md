# Express and Django answered a commit of unknown outcome with 503

- **Found by:** a reading of the code.
- **Symptom:** A commit that ended with `HistoryChangedError` may have taken effect, but its response had `Retry-After`.
- **Cause:** Node's error was a `RefusedError`, and Django's middleware did not distinguish reads from commits.
- **Fix:** The error of a commit has its `permit`, and then becomes 500.
- **Test:** `test_invites_no_retry_of_commit_that_ends_with_lost_commits`, and its counterpart in `session.test.js`.
