# A token that a request exported lacked its write

- **Found by:** a tester of the client packages.
- **Symptom:** After a read and a SQL write, `exportToken()` in an Express `POST` returned the read's token. So did Django after a read inside a writing transaction.
- **Cause:** An export bypassed the step that decides whether to probe.
- **Fix:** Reads, commits and exports pass one method in each package.
- **Test:** `test_exports_token_of_transaction_that_has_read`, and the exported token of `test_user_sessions.py`.
