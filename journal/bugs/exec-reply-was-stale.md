# The reply to `EXEC` held a value that was over 5 s stale

- **Found by:** an independent check of clients' records.
- **Symptom:** A block of two reads on a cut-off gateway returned its first value 5.5 s after that was replaced.
- **Cause:** Each element was checked and written alone, but a library returns none before the last.
- **Fix:** `CompositeCommand` holds the elements and checks all when the reply is complete. If one is read again, the later ones are checked against the session floor again.
- **Test:** `ReplyOrderTest.rechecksEveryElementWhenExecReplyIsComplete` and `appliesReplyLimitToWholeExecReply`.
- **Cost:** The values of a block are held together, so the limit of one reply, 32 MiB by default, applies to the whole block.
