# Cached rows failed while the database refused most misses

- **Found by:** `scripts/bench-postgres-overload row_misses`.
- **Symptom:** With misses at twice the database's capacity, 20 of 200,000 reads of cached, unwritten rows failed as overloaded.
- **Cause:** While most of its remote reads were refused, a client waited only 25 ms for a cache node. It then asked the database, which refused. So any short delay of the client or the node failed a hit.
- **Fix:** That limit and `RefusalRate` are removed. A read waits for cache nodes as it does without an overload.
- **Test:** `HedgingTest.awaitsHitFromSlowCacheNodeWhileMostReadsAreRefused`, which replaces the test of the limit.
- **Cost:** A miss is refused later if its cache node is slow. In [a total cold start](../routing.md#refusals-in-a-total-cold-start) the refusals' p99 was 569 ms instead of 346, with 8% fewer refusals.
