# `import --key-column value` stored each key as its value

- **Found by:** an independent test of the operator's tools.
- **Symptom:** from the columns `value,label`, the label was dropped.
- **Cause:** the search for a column named `value` included the key column.
- **Fix:** it excludes that column.
- **Test:** `ImportCommandTest.storesWholeRecordIfKeyColumnIsNamedValue`.
- **Cost:** none.
