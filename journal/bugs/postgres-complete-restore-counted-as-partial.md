# A complete restore was refused as partial

- **Found by:** a tester of the fixes to the log, before any release had the defect.
- **How it showed:** a database that had been loaded from a schema-only and a data-only dump was dumped in full and restored. The cluster did not start.
- **Cause:** a data-only restore leaves `restore_marker` unpopulated, and `pg_dump` writes no refresh for such a view.
- **Fix:** the first round after a data-only restore refreshes it. If the origins' role does not own the view, the later restore still needs the statement that its error names.
- **Test:** `DataOnlyRestoreIT.servesCompleteDumpOfDatabaseThatWasLoadedIntoCopyOfSchema`.
