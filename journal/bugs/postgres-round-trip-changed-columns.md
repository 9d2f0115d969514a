# Writing a read value back changed columns

- **Found by:** an independent test of commits on PostgreSQL.
- **How it showed:** A `jsonb` null became SQL NULL, an array lost its lower bound, and a `jsonb[]` of arrays gained a dimension or was rejected, as was an `hstore`.
- **Cause:** `json_to_record` is not the inverse of `row_to_json`.
- **Fix:** An array, composite or JSON column keeps its value if the new one prints as the same JSON. `json[]`, `jsonb[]` and `hstore` are built from their elements.
- **Test:** `CommitValueIT.keepsColumnWhenReadValueIsWrittenBack`.
- **Cost:** An update prints such a column twice. A commit cannot replace a JSON null by SQL NULL.
