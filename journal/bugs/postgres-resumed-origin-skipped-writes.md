# An origin that resumed during another's cleanup skipped writes

- **Found by:** two testers, of the write path and of the system's limits.
- **How it showed:** an origin stalled for over 10 s, and resumed while the fallback or another region deleted a large transaction's outbox rows. Caches then kept old values without a time limit, while `status --check` passed. The origin's slot counts stayed too low, so cache nodes also skipped later writes of other tables.
- **Cause:** `read_pages` took a remaining `batch` row as proof that the writes after it remained. The cleanup deletes a large chunk in several transactions, and its batches in the last one.
- **Fix:** `read_pages` returns nothing before the checkpoint, which commits before any deletion. The origin then loads the checkpoint, and reports the range as truncated.
- **Repair:** the upgrade to format 6 invalidates every prefix, which ends stale entries in near caches too. The true counts are unknown, but only a count that is too low is harmful, so it adds 2^27 to each. A late numbered delete then cannot be taken for a later write. It renames the column, so that an earlier release that still runs in another region cannot lower the counts again. The history continues, and so do sessions (`LogUpgradeIT`). A reset would have reported lost commits, and so would a fork beside a prepared transaction.
- **Cost:** in an upgraded database a heartbeat has 4 bytes per slot, instead of 1 to 3.
- **Test:** `CleanupContractIT`. The earlier tests had one origin, and tables smaller than a page. This one shrinks the pages to 2 and 3 rows, and pauses either of two origins between any steps of the cleanup. Without the fix, 4 of its first 10 seeds fail.
