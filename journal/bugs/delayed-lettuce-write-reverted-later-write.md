# A write that the gateway delayed for 30 s reverted its caller's later write

- **Found by:** an independent test of the gateway with Lettuce.
- **How it showed:** after another process died within `MULTI`, a new connection's first write timed out. Its caller wrote the key on another connection, and the first write then committed.
- **Cause:** `LeadingCommits` queued the delayed commits without regard to what had been written meanwhile.
- **Fix:** during the long delay the gateway records written keys in `WriteLog`, also those of other gateways. A commit that has waited over 200 ms is refused if another connection has written one of its keys. Writes in plain SQL or by Java clients are not in that log.
- **Test:** `InterruptedBlockTest.refusesDelayedCommitAfterLaterWriteOfItsKey`, `commitsBrieflyDelayedWriteAfterConcurrentWriteOfItsKey`.
- **Cost:** one map update per written key during such a delay. A delayed write of a frequently written key fails and must be repeated.
