# A partitioned table's misses kept failing after a brief lock

- **Found by:** a tester of limits.
- **Symptom:** At 3,000 misses a second, 78% failed 10 to 30 s after a `CREATE TABLE ... PARTITION OF`.
- **Cause:** A table left isolation only when its queue was idle. That queue planned each key by itself on one connection, and so was never idle.
- **Fix:** A table is isolated exactly while its last statement was locked or slow. Only a query that follows a lock timeout plans each key by itself.
- **Test:** `ReadDispatcherTest.endsIsolationUnderLoadWhenLockEnds`, and `keepsReadsOfLockedTableWaiting` for the misses during the lock.
- **Cost:** While one partition stays locked, the table tries the shared statement again whenever a query has avoided that partition. Each attempt takes 2 ms and logs an error in PostgreSQL.
