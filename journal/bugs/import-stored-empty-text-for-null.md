# `import` stored empty text in a `NOT NULL` column

- **Found by:** a tester of the operator's tools.
- **Symptom:** an empty cell without quotes overwrote the column with empty text, where `COPY` rejects the file.
- **Cause:** the cell became NULL only if the column was nullable.
- **Fix:** it is always NULL, and the table decides.
- **Test:** `TableImportIT.readsJsonAndNullCellsAsCopyDoes`.
