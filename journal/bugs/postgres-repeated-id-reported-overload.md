# A repeated request id got `OVERLOADED` although its first call committed

- **Found by:** an independent test of slow commits on PostgreSQL.
- **How it showed:** a commit outlasted its timeout. Its repetition got `OVERLOADED`, which a caller can take for the id's outcome.
- **Cause:** the repetition waited behind the first attempt and exceeded the queue time of 2 s.
- **Fix:** `CommitQueue` refuses a commit as `INDETERMINATE` if its chosen id was in the queue when it arrived. The client then asks again, and gets the receipt if its own timeout allows. Limits that apply before this queue still answer `OVERLOADED`, which describes only that call.
- **Test:** `CommitQueueIT.reportsUnknownOutcomeForRepeatThatWaitedBehindItsFirstAttempt`.
- **Cost:** three hash map operations per commit with a chosen id.
