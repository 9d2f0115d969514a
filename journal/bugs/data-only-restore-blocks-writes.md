# A data-only restore after a failover blocked writes

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** Each write waited 10 s and failed. If a history had begun since the dump, no origin could serve either.
- **Cause:** The dump set back the sequence that holds the confirmed timeline, and added a second row to `history`.
- **Fix:** The confirmation is also stored in `history`, which a unique index limits to one row.
- **Test:** `ConfirmationIT.acceptsWritesAfterDataOnlyRestoreOfDumpFromEarlierTimeline`.
- **Cost:** None.
