# Renaming a schema failed the application's write

- **Found by:** a tester of [unique keys](../postgres-unique-keys.md), before their release.
- **How it showed:** an index's predicate named an enum of another schema. While that schema was renamed repeatedly, 18 of 250 first writes failed with 3F000.
- **Cause:** the name changed between printing the predicate and trying it, and `find_hashable_sql` did not handle that error.
- **Fix:** it keeps an expression whose schema or type is missing. `record_unique_keys` then invalidates the table and plans again. Leaving the expression out would have given that connection other hashes than the rest.
- **Test:** `UniqueKeyIT.keepsExpressionThatNamesRenamedObject`.
