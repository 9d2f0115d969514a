# An embed's derived query lost the order of a selected column

- **Found by:** a tester of the connectors.
- **Symptom:** `values(position=F("rank")).distinct()` was unsorted. On Django 4.2, so was the form without an alias.
- **Cause:** `RowOrderBy` relied on Django to replace a selected column with a `Ref`.
- **Fix:** It looks for the column among the selected and grouped expressions.
- **Test:** `test_sorts_merged_rows_of_embed_by_selected_column`.
