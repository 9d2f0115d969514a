# `get(user=request.user)` failed for anonymous visitors

- **Found by:** a reviewer of the client packages.
- **Symptom:** They got 500 instead of an empty list. No release had this bug.
- **Cause:** Only text that its field could not parse matched no row.
- **Fix:** Any such argument matches no row.
- **Test:** `test_matches_no_row_for_argument_that_field_cannot_parse`.
