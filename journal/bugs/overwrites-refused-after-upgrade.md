# Overwrites were refused after an upgrade with data over half of the disk

- **Found by:** an independent test of the store's limits.
- **How it showed:** even a shrinking overwrite got `OVERLOADED`, with much of the disk free.
- **Cause:** all free space was kept for the next snapshot, although that could not fit.
- **Fix:** until a snapshot has fitted once since its start, a member gives half of its free space to overwrites, and keeps the rest for deletes. A later shortage still refuses them, because it can be the snapshot of another member on the same disk.
- **Test:** `ResourceLimitIT.groupThatStartsWithoutRoomForSnapshotAcceptsOverwrites`, `DiskBudgetTest`.
- **Cost:** the log of those overwrites stays until rows are deleted or the disk grows.
