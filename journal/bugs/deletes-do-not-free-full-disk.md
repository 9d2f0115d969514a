# Deleting every row did not free a nearly full store disk

- **Found by:** an independent test of the store's limits.
- **How it showed:** an earlier release had left 26 MiB free. After the upgrade all rows were deleted, and writes were still refused.
- **Cause:** a snapshot of 186 KB required the log's whole reserve of 32 MiB, so the log was never purged.
- **Fix:** the reserve is at most the snapshot's size.
- **Test:** `DiskBudgetTest`.
- **Cost:** none.
