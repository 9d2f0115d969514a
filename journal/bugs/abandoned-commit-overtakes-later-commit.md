# An abandoned commit overwrote its caller's later one

- **Found by:** an independent test of the gateway.
- **Symptom:** After a timeout or failover, the first of two writes took effect last.
- **Cause:** Resends had random delays, and an attempt outlived its call.
- **Fix:** A commit waits for the asynchronous and abandoned commits of its keys. An unknown outcome raises the client's epoch, and the database refuses lower epochs.
- **Test:** `CommitTest.keepsOrderOfAsyncCommitsOfOneKeyAcrossFailover`, `CommitTest.raisesEpochAfterUnknownOutcome`, `RequestHistoryTest.refusesLowerEpochWithoutUsingUpItsId`.
- **Cost:** On PostgreSQL a session's asynchronous commits of one key run one at a time. After a failover, each also waits for its predecessors' retry delays: in `CommitTest.spreadsResendsOfManyCommitsAfterFailover`, 1 of 2,000 has committed after 20 ms instead of over 30, and all within 1 s as before.
