# A failed truncation of the log was ignored

- **Found by:** a reading of Ratis in an independent test of the core.
- **How it showed:** before an append, the member hung and could not be closed. Before a snapshot, it continued with overwritten entries on its disk. No lost write was seen.
- **Cause:** Ratis ignores an `IOException` from a truncation. Its next write then fails an assertion, and the append's future, which it joins uninterruptibly, never completes.
- **Fix:** the wait for an append can be interrupted, and the truncation before a snapshot is checked by the flush index. Either way the member verifies its files and starts again.
- **Test:** `RecoveryIT.failedTruncationRestartsMember`.
- **Cost:** none.
