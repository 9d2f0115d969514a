# A resent pipeline took effect in the opposite order

- **Found by:** an independent test of the gateway.
- **Symptom:** Of two pipelined writes of a key with ids, the first timed out and the second committed. A resend of both left the first value.
- **Cause:** The first id had no outcome, so it committed anew, while the second got its recorded result.
- **Fix (partial):** The queued commits with ids behind an unresolved commit of their key fail too, so a resend applies all in order. One that the gateway parses only after the failure is not covered: it cannot be told from a new write by a caller that has read the error.
- **Test:** `ResentWriteTest.refusesPipelinedSuccessorOfUnresolvedCommitOfItsKey`.
- **Cost:** More `INDETERMINATE` replies after a timeout.
