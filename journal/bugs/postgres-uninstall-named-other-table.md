# An unqualified table name could denote another schema's table

- **Found by:** an independent review of the operator's tools.
- **How it showed:** `uninstall --table product` accepted `public.product`, although `search_path` resolved the name to a table that was not installed.
- **Cause:** the search for an installed table, which may have been dropped, skipped existing tables that were not installed.
- **Fix:** it ends at the schema in which SQL finds the name.
- **Test:** `TableNameIT.resolvesNameToFirstSchemaInSearchPath`.
- **Cost:** none.
