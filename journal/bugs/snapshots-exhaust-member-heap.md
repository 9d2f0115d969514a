# Rows saved for snapshots exhausted a member's heap

- **Found by:** independent tests of the store, one at full size.
- **Symptom:** Members exited with `OutOfMemoryError` when most rows changed while six replicas copied them, or during a bulk overwrite near the row limit.
- **Cause:** Each open snapshot saves the unread rows that change, and retains expired request ids and outbox records. No budget counted them.
- **Fix:** Snapshots may use what the data leaves of the heap budget, and always a 64th of the heap. Beyond that, transfers are closed, newest first, so that retries cannot starve the oldest. The local snapshot loses its throttle; then the leader refuses commits and a follower delays appends. The row limit is unchanged, because a lower one would refuse writes in existing stores.
- **Test:** `ReplicaTest.abortsCopyWhoseSavedRowsExceedMemoryLimit`, `ResourceLimitIT`.
- **Cost:** Near the limit, a copy or backup must start again, and commits can get `OVERLOADED`. See [the measurement of all fixes together](../correctness-costs.md).
