# After one failed sync, a clean reboot lost the store

- **Found by:** an independent test of the core.
- **How it showed:** a volume failed one write and recovered. The members restarted and acknowledged more commits. After a reboot, all three found the segment damaged.
- **Cause:** Linux marks the pages of a failed sync as clean. The next run verified the open segment through the page cache, and its sync wrote nothing.
- **Fix:** a starting member writes the open segment to a new file, syncs that, and renames it.
- **Test:** `SegmentSyncIT.restartedMemberWritesOpenSegmentToNewFile`. It checks for the new file, and injects no device error.
- **Cost:** a start writes up to one segment, and needs room for it. A start that fails for lack of room deletes its copy (`DataDirectoryTest.deletesSegmentCopyAfterFailedRewrite`).
