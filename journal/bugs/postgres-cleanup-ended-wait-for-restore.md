# The cleanup ended the wait for a restore

- **Found by:** a tester of the fixes to the log.
- **How it showed:** in a slow restore under a running cluster, a delete was acknowledged before the foreign keys existed, [as before the first fix](postgres-commit-preceded-end-of-restore.md).
- **Cause:** the origin's cleanup continued, and stored a checkpoint in the restored row of `history`, which has the same id. That row was then newer than its trigger, which is the sign of a data-only restore.
- **Fix:** the cleanup does nothing in a database whose identity no round has accepted.
- **Test:** `RecoveryIT.servesNothingUntilDumpIsRestoredAndThenRaisesVersions` runs a cleanup during the restore.
