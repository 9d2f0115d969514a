# A commit lost or refused an edit of a nested value

- **Found by:** an independent test of the PostgreSQL fixes.
- **How it showed:** with `extra_float_digits = 0`, an edit of a composite from 0.30000000000000004 to 0.3 was acknowledged and not stored. `[[[1]],[2]]` was stored as an empty array, and `[[]]` or a `box[]` in a composite was refused.
- **Cause:** `map_field` compared a rounded old value. `format_literal` always separated elements by commas, and left dimensions to a parser that misreads them.
- **Fix:** the comparison prints all digits; `format_literal` uses the delimiter of the type and checks the depth of sub-arrays.
- **Test:** `CommitValueIT.updatesFieldOfComposite`, `rejectsMalformedValue`.
- **Cost:** not measured separately.
