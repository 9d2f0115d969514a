# With a default of `serializable`, standbys stopped serving misses

- **Found by:** a tester of the database's speed changes, before their release.
- **Symptom:** The primary served 2,600 of 3,000 misses, and the standby logged "cannot use serializable mode in a hot standby".
- **Cause:** `ReadSession` checked and set a session's settings at the role's default isolation level. Its test had that default, but only on a primary.
- **Fix:** Those statements run at `READ COMMITTED`.
- **Test:** `ReadSessionIT.keepsAndResetsSettingsOnStandbyThatRefusesDefaultIsolationLevel`.
