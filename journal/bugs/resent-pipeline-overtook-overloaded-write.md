# A resent pipeline committed an overloaded write last

- **Found by:** an independent test of the clients, with ioredis.
- **Symptom:** Of two writes of a key with ids, the first got `OVERLOADED` and the second committed. Both replies were lost, both resends were acknowledged, and the row kept the first value.
- **Cause:** The database records no outcome for `OVERLOADED`.
- **Fix (partial):** The queued commits with ids of that key get `OVERLOADED` too. For a second write that arrives later, the gateway keeps its last 16,384 such replies to Lettuce, ioredis and redis-py, and repeats one once if a newer connection begins with its id.
- **What remains:** The second write arrives after the refusal, and the resends reach another or a restarted gateway, or lose their replies too. Cancelling the id would cover that. It was not tried, because it adds a commit for each refusal of an overloaded database, and [rejects the ordinary retries](repeated-id-overwrote-later-write.md) of tasks that share a connection.
- **Test:** `ResentWriteTest.refusesPipelinedSuccessorOfOverloadedCommitOfItsKey`, `repeatsOverloadOnceIfItsReplyMayHaveBeenLost`.
- **Cost:** More `OVERLOADED` replies, which callers retry.
