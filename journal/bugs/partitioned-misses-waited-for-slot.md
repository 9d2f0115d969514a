# Misses of a table with 1,000 partitions took 110 to 540 ms

- **Found by:** a review of the read queues.
- **Symptom:** That was the median under 1,500 to 6,000 misses a second. Before statements were limited by PostgreSQL's lock table, it was 22 ms.
- **Cause:** The lock table had room for one statement, but the queue started four. Each waited for the other three with its keys already fixed. That wait also counted as its cost, so the queries shrank.
- **Fix:** Such a table has its own queue, which starts only as many locking queries as there are slots, with more keys each. The measurement leaves out the wait.
- **Test:** `ReadDispatcherTest.mergesReadsOfTableWithOneLockSlot` and `runsPrunedQueriesConcurrentlyDespiteOneLockSlot`.
- **Cost:** A miss still waits for the running statement. In simultaneous runs the median was 17 to 25 ms, against 90 to 771 before the fix and 15 to 19 without any limit.
