# A lossless switchover failed a session until it acknowledged

- **Found by:** a reviewer of the Java client.
- **How it showed:** `observeDatabaseCommits()` timed out during a switchover to a synchronous standby, or followed a commit on the new primary. Every later read threw `HistoryChangedException`.
- **Cause:** the call stored its `CommitBound` in the session, where it outlived the call. No probe could complete a bound of the old history.
- **Fix:** the call keeps the bound, and checks it when its probe succeeds. If the commit may be lost, only that call fails, with `isRetrySafe()`. The bound of `recordDatabaseCommit()` stays in the session, since that call has no result.
- **Test:** `LostSqlCommitTest`.
- **Cost:** a call that times out reports no later loss, and neither does its retry once the client is in the new history. That retry looks like a call for a new commit.

A commit on the new primary still fails one call if the client has not entered the new history. Failed probes do not prove that the old primary is down: the application may reach it while the cluster does not.
