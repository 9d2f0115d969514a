# An update of a column named `role` made Django's hits need the database

- **Found by:** a tester of the web packages.
- **Symptom:** After an upsert or a raw `UPDATE member SET role = %s`, the next hit opened a connection to check `search_path`. In a coroutine it raised `SynchronousOnlyOperation`.
- **Cause:** The pattern for `SET role` exempted only the ORM's `UPDATE`, whose quoted table precedes `SET`.
- **Fix:** `SET role =` counts only where a statement can start. The forms without `=` cannot assign a column, so they count anywhere.
- **Test:** `test_ignores_unrelated_statement` and `test_detects_change_of_role_or_schema`.
- **Cost:** A comment just before an `UPDATE`'s `SET role =` still causes the check.
