# A dump's restore fails in an administrator's event trigger

- **Found by:** a second reader, who restored the scenario of a [deleted test](../removed-failover-tests.md).
- **How it shows:** the database has an event trigger whose function inserts into `ddl_log`, without a schema. Its dump fails at the last statement with `relation "ddl_log" does not exist`, so a restore in one transaction restores nothing. Without the installation, the same dump restores.
- **Cause:** the [marker of a complete restore](postgres-commit-preceded-end-of-restore.md) is a materialized view. A dump refreshes it after it has created the event triggers, and runs with an empty `search_path`.
- **Open.** The refresh is the marker because it runs last, and any materialized view fires such a trigger. Without the marker, commits could precede the end of a restore.
- **Test:** `test_dump_restore.py`, as an expected failure. It passes if the function names the schema.
