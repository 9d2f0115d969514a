# After one bulk load, any outage of 10 minutes reset the history

- **Found by:** a review, and reproduced by a tester who followed its leads.
- **How it showed:** the outbox's file had once passed 1 GiB and was nearly empty. After PostgreSQL had been down for 11 minutes, every session got `HISTORYCHANGED`.
- **Cause:** `trim_table` took the file's size for its rows, and marked the log as incomplete even if it had deleted none.
- **Fix:** each checkpoint stores the file's size, and trimming starts after 1 GiB of growth since. It marks the log only if it deletes a row. Estimating the rows from the sampled blocks was rejected, because a few rows in adjacent blocks look like a full file.
- **Test:** `CleanupIT.keepsHistoryAfterOutageIfOnlyDeadRowsFillOutbox`.
- **Cost:** without a cluster, the file can grow to 1 GiB above its earlier size.
