# An interrupted `import` kept its row locks

- **Found by:** a review of the failover fixes.
- **How it showed:** the synchronous standby was lost during an import, and the user interrupted the waiting command. An asynchronous `UPDATE` of an imported row still waited after 40 s.
- **Cause:** `COMMIT` waited for the standby, and only the command's own timer canceled that wait.
- **Fix:** the transaction commits locally, and the barrier of `CommitGuard` waits without row locks, as for `install`.
- **Test:** `AbandonedSessionIT.holdsNoRowLockWhileImportWaitsForStandby`.
- **Cost:** plain SQL can see the rows before a standby has them. A role with `synchronous_commit = remote_apply` still waits in `COMMIT`, because the barrier does not wait for replay.
