# A view's where kept selecting the rows of a renamed enum label

- **Found by:** an independent test of PostgreSQL tables and views.
- **How it showed:** after two labels exchanged their names, lists held the rows that `where` must hide, and stayed cached.
- **Cause:** PostgreSQL resolves an enum constant when it parses a statement, and `RENAME VALUE` invalidates no prepared statement.
- **Fix:** a new fingerprint gives a [new statement](postgres-plan-older-than-snapshot.md). A cast at run time was rejected, because the planner could then no longer use a partial index.
- **Test:** `ConcurrentMigrationIT.filtersByCurrentMeaningOfEnumLabel`.
- **Cost:** none beyond that of the new statement.
