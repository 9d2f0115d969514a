# A commit that timed out overwrote a later one on PostgreSQL

- **Found by:** an independent test of the gateway.
- **How it showed:** A commit waited for a row lock until its caller gave up. The caller's next commit of the key was acknowledged, and then overwritten.
- **Cause:** Retries had their own queue, which later commits overtook. Nothing ended an attempt that its writer had abandoned.
- **Fix:** One queue holds a commit until its last attempt ends, in each key's order. A request's row also records its writer's epoch and keys, and an attempt rolls back if it finds a higher epoch for one of its keys once it holds their locks.
- **Test:** `CommitQueueIT.laterCommitDoesNotOvertakeRetryOfItsKey`, `CommitAttemptIT.refusesAttemptAfterItsWriterHasCommittedWithHigherEpoch`.
- **Cost:** One index lookup per writer and transaction.
