# A full PgBouncer pool stopped all reads

- **Found by:** an independent test of writes to PostgreSQL.
- **Symptom:** while 20 of the application's queries waited for one locked table, cached keys of other tables failed too.
- **Cause:** the queries of each probe waited in the pooler's queue.
- **Fix:** behind a pooler, those queries keep their server connection with an empty transaction. They return it every 250 ms unless a session of the pool waits for a lock, so `PAUSE` still completes. Misses and commits still need the pool: on a reserved connection, one slow statement would stop the probes again. So do the probes of a writer endpoint, because only a new connection shows where it leads.
- **Test:** `SharedPoolIT`. `test_commit_succeeds_while_application_fills_pool` shows the remainder.
- **Cost:** the serving origin occupies two connections of the primary's pool, and one of each candidate's.
