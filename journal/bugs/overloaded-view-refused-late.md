# An overloaded view's excess was refused late, and failed other tables' hits

- **Found by:** `scripts/bench-postgres-overload view_misses`.
- **Symptom:** With a slow view's misses at twice its capacity, every refusal came after the timeout of 3 s. At ten times, 4.6% of another table's hits failed too.
- **Cause:** The only final refusal of a full queue started a backoff for every table. So a slow view beside other tables was refused as `UNAVAILABLE`, which the client retried. The waiting reads filled its `maxPendingReadCount`. A locked table's reads could do the same.
- **Fix:** After 2 s of refusals, a slow table's full queue answers `OVERLOADED` without a delay, which starts no backoff. The client fails a refused read instead of retrying it once [such reads](batch-job-failed-reads-of-locked-table.md) use half of its limit.
- **Test:** `ReadDispatcherTest.startsNoBackoffForSustainedOverloadOfIsolatedTable`; `TableRefusalTest.limitsNoOtherReadAfterOverloadWithoutDelay` and `leavesHalfOfPendingReadCountToOtherTables`.
- **Cost:** An older client treats the new refusal as a sign of an overloaded primary, and for a second limits its reads in progress there, to no fewer than 16.
