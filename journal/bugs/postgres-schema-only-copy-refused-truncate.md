# A test database from a schema-only dump could not be emptied

- **Found by:** an independent test of the PostgreSQL fixes.
- **Symptom:** a fixture that truncates every table failed with "only fencecache may TRUNCATE".
- **Cause:** the dump includes the triggers that guard the schema `fencecache`.
- **Fix:** they do nothing while `installation` has no row. Those that refuse run before the statement, so that it cannot remove that row first.
- **Test:** `InstallerIT.allowsTruncatingEveryTableOnlyInSchemaOnlyCopy`.
- **Cost:** none for fencecache's own statements.
