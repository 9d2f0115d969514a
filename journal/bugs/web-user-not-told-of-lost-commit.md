# Open: a web user is not told of a lost SQL commit that no read has followed

- **Found by:** a review of the fix for [recorded commits](recorded-sql-commit-lost-silently.md).
- **How it shows:** a user saves an edit, and a restore or a lossy failover precedes their next read. That read returns the old row without an error.
- **Cause:** a commit in plain SQL gets its position from the next round. The response does not wait for the cache, so its cookies cannot have that position.
- **Test:** `test_user_is_told_of_lost_commit_that_no_read_followed` is expected to fail.

## Why the cookies cannot decide it

Take two runs in which the primary fails just after the commit. In one the standby has the commit, and in the other it does not. No round has seen the commit, so both responses set the same cookies. The new primary does not know what it lacks. The next request therefore either fails in both runs, or in neither.

These options were reasoned, and not built:

| Option | Result |
|---|---|
| The response waits for a probe | It gives up that a write never waits for the cache, and Node's header hook cannot wait. The two runs above remain, since their probe fails. |
| The cookie names the history, and any later failover fails the user | It is complete, but a lossless failover then fails a read of everyone who has not read since their last `POST`. A Django or Express process also knows no history until it has called the cache. |
| The cookie has the time, and the cache says when its history began | It needs synchronized clocks, a new command, and has the same false errors. |
| The token gets a position from just before the commit, from Spring's periodic probes or from a probe that runs beside the request | It reports a restore, and a standby that lagged by more than a probe. It misses the last commits before a failover, which are the usual loss. Django and Express would pay a probe for each `POST`, which can end too late. |
