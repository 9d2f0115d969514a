# The cleanup lowered the version of a row that had just been attached

- **Found by:** an independent test of PostgreSQL migrations.
- **How it showed:** one connection read a version and then a lower one, after a detached partition was attached again.
- **Cause:** `collect_versions` found the row absent, and committed the deletion of its write number after the row had returned and been served.
- **Fix:** before it commits, it takes the lock that keeps offsets from rising, and rolls back if the offset has risen since its lookup. A row that returns without a recorded write, also from a bulk transaction, is served only after such a rise. Views were safe: a key that is marked for collection is not served.
- **Test:** `ConcurrentMigrationIT.keepsVersionOfRowAttachedDuringCleanup`.
- **Cost:** one shared lock per chunk.
