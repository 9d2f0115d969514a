# `import` turned a JSON null into SQL NULL

- **Found by:** an independent test of the operator's tools.
- **Symptom:** the CSV cell `null` of a `jsonb` column was stored as SQL NULL, unlike with `COPY`.
- **Cause:** a commit's value is JSON, which has only one null.
- **Fix:** the file is refused with the line number.
- **Test:** `TableImportIT.readsJsonAndNullCellsAsCopyDoes`.
- **Cost:** such a file needs `COPY`.
