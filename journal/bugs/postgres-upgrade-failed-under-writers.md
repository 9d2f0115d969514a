# A dozen busy tables could not be upgraded

- **Found by:** an independent test of the operator's tools.
- **How it showed:** with 12 tables and writers whose transactions took 100 ms, every `postgres install` failed with a lock timeout.
- **Cause:** an attempt's 500 ms were divided evenly among the locks, although most need no wait.
- **Fix:** the locks of an attempt share one deadline of 700 ms, which is still below PostgreSQL's default `deadlock_timeout`. A later independent test found that `lock_timeout` restarts for each partition of one `LOCK TABLE`, so a writer of a partition was aborted for a deadlock. Partitions are therefore locked one by one.
- **Test:** `InstallerIT.waitsForShortTransactionOnOneOfManyTables` and `sharesLockDeadlineAmongPartitions`.
- **Cost:** a failed attempt delays writers for 200 ms longer.
