# Lettuce committed half of a `MULTI` block after a reconnect

- **Found by:** an independent test of the gateway.
- **Symptom:** After a restart between the two writes of a block, only the second was committed.
- **Cause:** A drain closed connections with an open block, as a crash does. Lettuce reconnects and sends the remaining commands without `MULTI`.
- **Fix:** A drain waits for an open block. `LeadingCommits` delays the commits that begin a Lettuce connection, and refuses them if `EXEC` or `DISCARD` follows. It remains open for a caller that takes over 200 ms from such a write to its `EXEC`: until then its bytes equal those of a separate write whose caller waits for the reply. Only refusing every block from Lettuce would cover that.
- **Test:** `InterruptedBlockTest`.
- **Cost:** Up to 200 ms, once, on a Lettuce connection that begins with a commit.
