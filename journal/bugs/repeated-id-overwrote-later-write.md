# A repeated request id overwrote its caller's later write

- **Found by:** an independent test of the gateway.
- **Symptom:** Write A ended without an outcome, the same connection committed write B of the key, and a repeat of A under its id then took effect. By itself that repeat could count as a third send. But a caller or library that lacks both replies sends A, B, A, B, gets two acknowledgements, and the row keeps A.
- **Cause:** An epoch ends a call's attempts, but the id still had no outcome.
- **Fix:** `UnresolvedCommits` keeps the ids of such commits by caller and key. Before it sends B, the client sends a delete that always conflicts under A's id. Either A had committed and keeps its receipt, or the id is used up and every repeat is rejected, through any process. A repeat keeps the rank of its first call, so repeating in order cancels nothing. No format changes.
- **Rejected:** Committing A just before B needs no refusal, but A could then overwrite what its caller had committed through another gateway in between.
- **Limits:** A caller is a gateway connection, an opened session, or a thread of the default session. A client keeps 16,384 such keys for 10 minutes. An id that got `OVERLOADED` is [not cancelled](resent-pipeline-overtook-overloaded-write.md).
- **Test:** `UnresolvedCommitTest`, `GatewayFaultIT.rejectsRepeatOfUnresolvedWriteAfterLaterWriteOfItsConnection`, `model/commits.pml`.
- **Cost:** One more commit and retained id per unknown outcome whose key its caller writes again. Independent tasks that share a connection, or commit asynchronously in one session, count as one caller: one's write can cancel another's, which must then be sent under a new id.
