# A pipeline of over 2 MiB of reads deadlocked its connection

- **Found by:** an independent test of the gateway.
- **Symptom:** 100 pipelined reads of views with references, or with tokens, got one reply.
- **Cause:** Above the byte limit only the oldest command may send reads, but those that it had added before it was the oldest stood behind the reads of later commands.
- **Fix:** Above the limit, `ReadWindow` moves the reads of each new oldest command to the front.
- **Test:** `ReplyOrderTest.sendsReadsOfOldestCommandWhileLaterCommandsExceedByteLimit`.
- **Cost:** One scan of the unsent reads per reply, only above the limit.
