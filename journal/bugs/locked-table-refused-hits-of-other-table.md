# A locked table made a client refuse the hits of another table

- **Found by:** a tester of the fixes for overload and credentials.
- **Symptom:** Fixed callers kept a cache node busy. A lock of 2.5 s on another table, with 4,000 misses a second, failed 22,000 to 72,000 of their calls.
- **Cause:** The reads that waited for the lock counted as a growing queue for the cache node.
- **Fix:** A read leaves that count once it has a lease or asks an origin.
- **Remainder:** In three locks, 2, 30 and 2 of about 2,700 calls still failed, at the node's limit of pending reads or the database's capacity. Before read windows it was 4, 0 and 0.
- **Test:** `NodeBacklogTest.refusesNoHitBecauseOtherReadsWaitForALockedTable`.
