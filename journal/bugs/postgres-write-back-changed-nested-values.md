# Writing a read value back changed nested values

- **Found by:** an independent test of the PostgreSQL adapter.
- **Symptom:** an array of a domain over `jsonb`, or a composite's `jsonb[]`, gained a dimension. A geometry lost its measures, and a nested `hstore` was refused.
- **Cause:** only columns of `json[]`, `jsonb[]` and `hstore` themselves avoided `json_to_record`.
- **Fix:** `format_literal` converts such values by their type, at any depth. A column whose type has a cast to `json` keeps its value if the new one reads the same.
- **Test:** `CommitValueIT.keepsColumnWhenReadValueIsWrittenBack`.
- **Cost:** a PL/pgSQL call per element of such a column.
