# `import` replaced the values of an identity column

- **Found by:** an independent test of the operator's tools.
- **How it showed:** the cells 1001 and 1002 of a `GENERATED ALWAYS AS IDENTITY` column were stored as 3 and 4, with exit code 0.
- **Cause:** a commit ignores that field, so that a value that was read can be written back.
- **Fix:** the validation refuses such a value unless it is empty or its row has it already. It compares before it writes, since its own draws from the sequence can equal the cells. Storing the value was rejected: a copied row would then repeat its source's number, and the sequence would not advance.
- **Test:** `TableImportIT.refusesIdentityValueThatCommitWouldIgnore`.
- **Cost:** one catalog query per batch of the validation, and a lookup per row if the table has such a column.
