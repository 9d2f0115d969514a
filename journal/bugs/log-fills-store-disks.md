# The store's log filled the disks

- **Found by:** a review of the store, and then an independent test at full size.
- **Symptom:** With 200 MiB per member, inserts were accepted until two members exited. They could not start again, so no row could be deleted.
- **Cause:** Nothing refused writes, and once a snapshot no longer fitted, the log was never purged.
- **Fix:** Each member computes the space that remains after its next snapshot (`DiskBudget`) and sends it with its heartbeats. The leader admits a commit if a majority has room for it and for the pending ones. A snapshot is due as soon as obsolete data reaches the spare space. The first version compared with all of the spare space, so deletes never made room for inserts again. The minimum over all members was rejected, because one full disk would then stop all writes. A member with a much smaller disk than the others therefore still exits, and members that share a file system each count its whole free space.
- **Test:** `ResourceLimitIT`, `GroupMemberTest.pendingCommitsCountAgainstSpareDiskSpace`.
- **Cost:** 8 bytes per heartbeat and one query of the free space every 20 ms. A nearly full store writes a snapshot per 4 MiB of overwrites. See [the measurement of all fixes together](../correctness-costs.md).
