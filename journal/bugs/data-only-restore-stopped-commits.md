# Commits failed after a data-only restore

- **Found by:** an independent test of the operator's tools.
- **Symptom:** After `pg_restore --data-only`, each commit timed out with "query returned more than one row".
- **Cause:** `forgotten_request` must have one row, but its primary key changes whenever a request id expires, so the dump's row was added.
- **Fix:** A unique index allows one row, as in `history`. The other single-row tables have constant keys.
- **Test:** `ReplacedDatabaseIT.keepsOneSummaryOfForgottenRequestsAfterDataOnlyRestore`.
- **Cost:** None.
