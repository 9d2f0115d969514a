# Frequent timeouts starved a client's other commits

- **Found by:** a measurement of [an earlier fix](postgres-abandoned-commit-overtaken-on-other-key.md).
- **How it showed:** with six unknown outcomes per second on one gateway, three of four commits that took 1 s failed.
- **Cause:** each unknown outcome raised the epoch, which superseded all of the client's attempts in progress.
- **Fix:** an attempt states a `maxEpoch`, which is its deadline in microseconds of the client's lifetime, and an unknown outcome raises the epoch just above its own. Commits time out in the order of their deadlines, so a timeout supersedes no other. Safety compares only these numbers and needs no clock. The built-in store, whose attempts do not wait for locks, still refuses every lower epoch.
- **Test:** `CommitTest.timeoutDoesNotSupersedeCommitWithLaterDeadline`, `CommitAttemptIT.refusesAttemptOnlyAboveItsMaxEpoch`.
- **Cost:** about six bytes per commit.
