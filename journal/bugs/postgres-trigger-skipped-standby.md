# A trigger could disable a commit's wait for the synchronous standbys

- **Found by:** an independent test of clients and connectors.
- **How it showed:** After a trigger's `SET LOCAL synchronous_commit = off`, a commit was acknowledged that no standby had.
- **Cause:** The level was set before the triggers ran.
- **Fix:** It is set after them.
- **Test:** `SynchronousCommitIT.waitsForStandbyAlthoughTriggerDisablesSynchronousCommit`.
- **Cost:** None.
