# `import` idled in a transaction

- **Found by:** an independent test of the fixes of the operator's tools.
- **How it showed:** a large CSV file failed under `idle_in_transaction_session_timeout`.
- **Cause:** the query for the column types opened a transaction that lasted through the file's first pass.
- **Fix:** that transaction ends at once.
- **Test:** `TableImportIT.leavesNoTransactionOpenWhileTheFileIsParsed`.
- **Cost:** none.
