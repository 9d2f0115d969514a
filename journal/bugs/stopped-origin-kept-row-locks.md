# A stopped or paused origin kept a commit's row locks

- **Found by:** testers of PostgreSQL failover and of writes.
- **Symptom:** an origin was killed while its commit waited for a lost standby, or paused in the middle of sending a commit. The application's `UPDATE` of that row waited without limit.
- **Cause:** only the origin's own timer ended the first wait. PostgreSQL's idle timeout does not cover the second, because the session counts as active.
- **Fix:** every 5 s, an origin that runs rounds interrupts the origins' transactions that have been in either wait for 11 s. It knows them by their `application_name`, which commands do not share: another client could take a canceled wait for a success. Sending less after the lock would only have narrowed the window.
- **Test:** `AbandonedSessionIT`. The script of the paused origin looked for the old name, and was run with the new one.
- **Cost:** one query every 5 s. The origins' `application_name` is now `fencecache-origin`. The locks stay while no origin runs, or while it gets no connection.
