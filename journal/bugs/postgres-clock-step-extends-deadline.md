# A backward step of PostgreSQL's clock extends a commit's deadline

- **Found by:** a review of the manual's caveats.
- **Symptom:** A commit timed out in a trigger, the server's clock stepped back 60 s, and the caller wrote the row again. The first commit then overwrote that write. Without the step it rolled back.
- **Cause:** The transaction compares [its deadline](postgres-commit-started-after-deadline.md) with `clock_timestamp()`, and looks for later writes only once that has passed. SQL has no monotonic clock.
- **Fix (partial):** The transaction also looks for later writes if the clock is below its value at the start. A step that is smaller than the transaction's duration, or that precedes its start, leaves the same clock values as a faster transaction. Only the origin could tell, by withholding `COMMIT` for a second round trip while the rows are locked; that was not tried.
- **Test:** `CommitAttemptIT.rollsBackAttemptAfterItsDeadlineOnlyIfItsRowWasWritten`. For a smaller step, `test_timed_out_commit_keeps_later_write_after_backward_clock_step`, as an expected failure.
- **Cost:** One more reading of the clock per database transaction.
