# A resumed gateway committed an abandoned write

- **Found by:** an independent test of the gateway.
- **Symptom:** A write from a closed connection overwrote a later one made through another gateway.
- **Cause:** The gateway ran whatever had waited in its sockets.
- **Fix:** `CommitGate` refuses such commits.
- **Test:** `CommitGateTest`, `PipelineTest.dropsUnsentCommitOfEndedConnectionAfterOutage`.
- **Cost:** Commits wait 75 ms after a pause of 200 ms, and are refused after one of 3 s.
