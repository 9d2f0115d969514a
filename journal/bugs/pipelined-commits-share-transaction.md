# Pipelined commits shared a transaction and a request id

- **Found by:** an independent test of the gateway.
- **Symptom:** Triggers saw several commands at once, and the id in an `INDETERMINATE` could not be repeated.
- **Cause:** The gateway merged consecutive commits.
- **Fix:** Each command is a transaction. On the built-in store they are in flight together, and each names its predecessor.
- **Test:** `PipelineTest.commitsEachCommandAsItsOwnTransaction`, `RequestHistoryTest.appliesAttemptOnlyAfterItsPredecessor`.
- **Cost:** On PostgreSQL a connection commits one command per round trip. See [the measurement of all fixes together](../correctness-costs.md).
