# A view without `columns` has the columns that are added later

- **Found by:** a review of the documented limits.
- **Symptom:** After `ADD COLUMN`, every reader of such a view gets the new column.
- **Cause:** Omitting `columns` means all columns, as it does for a cached table.
- **Fix:** None: this is the documented default, and freezing the list would change the values of existing views. `postgres suggest` prints explicit lists. A later column with the name of a reference or embed [is refused](postgres-view-had-duplicate-field.md).
- **Test:** `ViewIT.invalidatesOnlyKeysThatUseChangedColumns` adds a column that views with explicit lists ignore.
