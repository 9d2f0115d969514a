# A database from a schema-only dump could not be written, installed or uninstalled

- **Found by:** an independent test of PostgreSQL tables and views.
- **How it showed:** an `INSERT` violated a `NOT NULL` of the outbox, and both commands threw `NoSuchElementException`.
- **Cause:** the copy's sequence had no last value, and its catalog tables no rows.
- **Fix:** the trigger takes 0 for a sequence without a draw. A schema without rows counts as not installed, and both commands drop it first, unless it holds a cluster's own rows.
- **Test:** `InstallerIT.writesAndInstallsCopyFromSchemaOnlyDump`.
- **Cost:** none.
