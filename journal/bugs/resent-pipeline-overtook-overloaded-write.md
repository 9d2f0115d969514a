# A resent pipeline committed an overloaded write last

- **Found by:** an independent test of the clients, with ioredis, and a review of the first fix.
- **Symptom:** Of two writes of a key with ids, the first got `OVERLOADED` and the second committed. Both replies were lost, both resends were acknowledged, and the row kept the first value.
- **Cause:** The database records no outcome for `OVERLOADED`.
- **Fix (partial):** The queued commits with ids of that key get `OVERLOADED` too. For a second write that arrives later, `OverloadIndex` keeps the refusal for 10 minutes, and the gateway repeats it once if a newer connection begins with its id. The gateway reports it to the others when its connection ends, and saves it on `SIGTERM`.
- **Defect of the first fix:** It repeated every refusal, without expiry, and let the writes behind it commit. A caller that retried its pipeline on a new connection thus got the reversal from the fix itself. Failing those writes too would hide that one of them has committed. A refusal is now repeated only if its connection sent a later write of the key that was not refused as well.
- **What remains:** The gateway crashes, the resend reaches another gateway before the report, or the repeated refusal is lost too. In each case the gateway gets A, B, A, B, as from two tasks on one connection that have read their replies and retry A as documented, where A must commit. Cancelling the id [rejects those retries](repeated-id-overwrote-later-write.md), and a durable record would add a commit to each refusal of an overloaded database.
- **Prevention:** The documented options rule the case out in the library.
- **Test:** In `ResentWriteTest`: `refusesPipelinedSuccessorOfOverloadedCommitOfItsKey`, `commitsResentPipelineInOrderIfNoWriteFollowedItsOverloads`, and those named `repeatsOverload...`.
- **Cost:** More `OVERLOADED` replies, which callers retry. Up to 16,384 refused writes in memory.
