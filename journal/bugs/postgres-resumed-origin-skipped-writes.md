# An origin that resumed during another's cleanup skipped writes

- **Found by:** two testers, of the write path and of the system's limits.
- **How it showed:** an origin stalled for over 10 s, and resumed while the fallback or another region deleted a large transaction's outbox rows. Caches then kept old values without a time limit, while `status --check` passed. The origin's slot counts stayed too low, so cache nodes also skipped later writes of other tables.
- **Cause:** `read_pages` took a remaining `batch` row as proof that the writes after it remained. The cleanup deletes a large chunk in several transactions, and its batches in the last one.
- **Fix:** `read_pages` returns nothing before the checkpoint, which commits before any deletion. The origin then loads the checkpoint, and reports the range as truncated.
- **Test:** `CleanupContractIT`. The earlier tests had one origin, and tables smaller than a page. This one shrinks the pages to 2 and 3 rows, and pauses either of two origins between any steps of the cleanup. Without the fix, 4 of its first 10 seeds fail.
