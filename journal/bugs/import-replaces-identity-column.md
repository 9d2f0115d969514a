# `import` replaces the values of an identity column

- **Found by:** an independent test of the operator's tools.
- **How it showed:** the cells 1001 and 1002 of a `GENERATED ALWAYS AS IDENTITY` column were stored as 3 and 4.
- **Cause:** a commit ignores such fields, so that a row that was read can be written back.
- **Fix:** None was implemented. Rejecting the column would also reject an export that updates existing rows, which is imported correctly.
- **Test:** `test_import_keeps_or_rejects_identity_value`, as an expected failure.
