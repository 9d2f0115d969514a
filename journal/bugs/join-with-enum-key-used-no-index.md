# With an enum or citext in its key, a large listing failed every read while behind

- **Found by:** a tester of listings.
- **Symptom:** 8 of 8 sequential reads timed out, for lists of 500 items.
- **Cause:** The join compared only the concatenated key, so no index applied.
- **Fix:** One method gives the join and `value_query` an equality for each column. An enum's value is looked up in `enum_range`. The join compares a `citext` with the extension's operator, whose schema it reads with each bypass. `value_query` is stored and the extension can move, so `read_values` uses indexes only for the other columns.
- **Test:** `ViewEvaluationIT.joinsOneListByIndexWithKeyOfUserType`.
- **Cost:** None.
