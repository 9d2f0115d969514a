# Reads stayed stale after PgBouncer moved to another database

- **Found by:** a test of PgBouncer's `RELOAD`.
- **Symptom:** while one session of the origins' role waited for a lock, a new `dbname` left cached rows of the previous database fresh for as long as that wait lasted.
- **Cause:** a reservation is not returned during such a wait, and PgBouncer moves only new transactions.
- **Fix:** while it keeps the connection, the reservation compares its database and server with those of a new transaction, in the background. If they differ, it returns the connection. A full pool delays that transaction and the application's writes alike.
- **Test:** `SharedPoolIT.leavesPreviousDatabaseWhileSessionWaitsForLock`.
- **Cost:** during such a wait, each reservation opens up to four client connections a second to the pooler, one at a time.
