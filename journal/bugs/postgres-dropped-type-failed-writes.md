# After a column's type was replaced and dropped, open connections could not write the table

- **Found by:** an independent test of PostgreSQL tables and views.
- **How it showed:** every write failed with `cache lookup failed for type` until the application reconnected.
- **Cause:** PL/pgSQL kept the old type in the plan of the trigger's key expression, and failed while it formatted the mismatch that the handler expected.
- **Fix:** the expression names the table in a `regclass` constant, so `ALTER TABLE` replans it. The handler also catches the error, for a table that was renamed first.
- **Test:** `PlainSqlIT.keepsOpenSessionWritingAfterColumnTypeIsDropped`.
- **Cost:** none; the planner folds the constant.
