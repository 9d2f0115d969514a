# A commit that waited in a gateway overwrote its caller's later one

- **Found by:** an independent test of the gateway.
- **Symptom:** A caller timed out and wrote again. Its first write, which had waited behind a read, a locked row or a pause, then took effect. In addition, a busy connection's commits were refused long after a pause.
- **Cause:** `CommitGate` was consulted once per group, before the reads of `DEL`. It admitted an ended connection's commits for 1 s, noticed a pause only within 75 ms of its end, and forgot it only when the queue was empty.
- **Fix:** The gate is consulted again just before each commit is sent. It refuses an ended connection's commit if the session has written one of its keys since (`WriteLog`). A pause marks the input that was unanswered or in the accept backlog at the time, and no later input.
- **Test:** `CommitGateTest`, `PipelineTest.refusesCommitOfEndedConnectionOnlyAfterLaterWriteOfItsKey`.
- **Cost:** One map update per written key while some ended connection has commands left.
