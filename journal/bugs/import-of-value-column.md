# `import` took a column named `value` for the whole row

- **Found by:** an independent test of the operator's tools.
- **How it showed:** for a table `(key, value jsonb)`, `{}` became NULL and `{"value": 10}` became `10`, with exit code 0.
- **Cause:** the default for files of keys and values also applied to tables whose values are rows as JSON.
- **Fix:** it does not apply if the key's table has that column.
- **Test:** `TableImportIT.storesFieldNamedValueInColumnOfThatName`.
- **Cost:** to import whole rows from a field `value` into such a table, pass `--value-column value`.
