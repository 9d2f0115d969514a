# `import` replaced a value column with the whole JSON record

- **Found by:** a review of the import fixes.
- **How it showed:** the `row_to_json` export of a table with `--value-column=body` was imported again. Each value became the whole record, with exit code 0.
- **Cause:** only the CSV source checked for a field with the name of the table's value column.
- **Fix:** the JSON Lines source gives the same error.
- **Test:** `TableImportIT.readsCellOfValueColumnAsCopyDoes`.
- **Limit:** with `--value-column`, a JSON string is stored as its text, so `\x48` is not decoded. That is the way to import text with backslashes.
