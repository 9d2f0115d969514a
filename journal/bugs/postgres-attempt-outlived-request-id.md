# An attempt that outlived its request id committed again on PostgreSQL

- **Found by:** an independent test of network partitions.
- **How it showed:** An attempt that TCP delivered after a partition of ten minutes, or a caller's repeat of a generated id after that time, reverted a later write.
- **Cause:** A deleted id left no trace, and an attempt's age was checked only before it was sent.
- **Fix:** The cleanup summarizes the deleted ids in `forgotten_request`: their highest position, and up to 32 ranges of the seconds in generated ids. The commit's transaction refuses an unknown id that either covers. No clock is compared.
- **Test:** `CommitAttemptIT.refusesAttemptThatOutlivedItsRequestId` and `refusesRepeatOfForgottenGeneratedId`.
- **Cost:** See [the measurement](postgres-commits-shared-transaction.md).
