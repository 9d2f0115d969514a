# A diverged standby confirmed commits

- **Found by:** a tester of PostgreSQL failover.
- **Symptom:** after the primary was restored without a new timeline, its synchronous standby reconnected and reported the lost WAL as flushed. Commits were acknowledged at once, and a failover lost them.
- **Cause:** the barrier compared only positions. The check of [an earlier fix](diverged-candidate-counts-as-flushed.md) had been removed with the failover candidates.
- **Fix:** a WAL sender counts once its replay position has risen on its current connection. `postgres check` fails while a standby is ahead of the primary.
- **Test:** `DivergedStandbyIT`.
- **Cost:** an origin's first barrier with a new connection of a standby runs twice. If that standby's replay is paused or delayed at that moment, commits wait until it advances. Reads do not.
