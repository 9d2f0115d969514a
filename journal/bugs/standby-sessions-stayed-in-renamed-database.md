# A promoted standby served a database that had been renamed

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A dump was restored into a new database, which then took the old one's name. After a later failover, reads returned the rows from before the restore, and acknowledged commits went to the old database.
- **Cause:** A standby replays a rename without ending any session, and the origin reused its connections.
- **Fix:** A session that began on a standby compares `current_database()` with its value at login, at most once a second and again after a promotion. A difference closes all of that pool's connections. A pooler's own sessions are beyond its reach, as they are for the application.
- **Test:** `ReplacedDatabaseIT.followsDatabaseNameAfterRename`.
- **Cost:** One query a second on each busy connection to a standby.
