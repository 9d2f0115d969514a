# A listing sorted a NULL enum as the empty label

- **Found by:** a tester of listings.
- **Symptom:** The entries had another order than the join.
- **Cause:** The label was looked up by `concat(column)`, which is empty for NULL.
- **Fix:** The lookup requires a value.
- **Test:** `ViewEvaluationIT.sortsNullAfterEmptyEnumLabel`.
- **Cost:** None.
