# `import` stored the hexadecimal text of a `bytea` cell

- **Found by:** a tester of earlier leads.
- **Symptom:** importing the CSV export of a table with a value column replaced `Hello` with the 12 characters `\x48656c6c6f`. If that column had another name than `value`, the whole record was stored as JSON.
- **Cause:** cells were converted only for tables whose values are rows.
- **Fix:** a hexadecimal cell is decoded. A NULL cell, any other backslash, and a record that has the value column but would be stored whole are rejected.
- **Test:** `TableImportIT.readsCellOfValueColumnAsCopyDoes`.
