# A session was not told that its recorded SQL commit was lost

- **Found by:** a tester of the core.
- **How it showed:** a session called `recordDatabaseCommit()`, and a lagging standby was promoted. Its next read returned the old row with no `HistoryChangedException`. `observeDatabaseCommits()` had the same gap if its probe spanned the failover.
- **Cause:** the call only counted. The deferred probe ran in the new history, and the session's floors, which preceded the commit, had survived.
- **Fix:** `recordDatabaseCommit()` gives the session the client's current `CommitBound`, which the next periodic probe completes with a position. `observeDatabaseCommits()` keeps its bound for the duration of the call. A history that lacks that position counts as the loss of a floor. If no probe succeeded in time, the session continues only if restarts alone have followed. PostgreSQL counts the histories in a row that began on one timeline, and a field appended to the probe's reply carries the count.
- **Test:** `LostSqlCommitTest`, `ProbeReplyCodecTest`, `ForkIT`.
- **Cost:** a session that records a commit between the old primary's last probe and the new one's first gets the error, even if the commit survived. Each of the two calls takes the session's lock. Reads are unchanged.

## Options that fail

| Option | Why not |
|---|---|
| Fail whenever the history differs from that of the call | Every restart begins a history, and a commit of hours ago would fail its session. |
| Assume that a commit without a probe survived | A primary that dies with its standby's link loses exactly those commits. |
| Exempt a failover to a synchronous standby | The new primary cannot know the old one's last setting, and SQL may use `synchronous_commit = local`. |

## What is still not reported

- A commit whose only call was an `observeDatabaseCommits()` that timed out.
- A commit that is recorded only after the client has entered the new history.
- A commit without a probe that is lost on the same timeline: by a crash with `synchronous_commit = off`, or by a restored copy that has every position that the client had seen.
- A commit without a probe, while the origin or relay that answers is of a release without the count.
- A commit of an earlier request in Spring, Django or Express, unless a read has since put it into the token. The commit cookie is a random id, with no history or position, so the next request's probe runs in the new history. [It stays open](web-user-not-told-of-lost-commit.md).
- A commit of the same request in Django or Express, whose packages have no periodic probes. Spring's request has the fix once it has called the cache, since it then has a `Session`.
