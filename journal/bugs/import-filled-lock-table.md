# `import` filled the lock table of PostgreSQL

- **Found by:** an independent test of the PostgreSQL fixes.
- **How it showed:** with a trigger that takes an advisory lock per row, 30,000 rows failed with "out of shared memory".
- **Cause:** the validation kept all locks in one transaction.
- **Fix:** it starts a new transaction once its advisory locks exceed half of the nominal size of the table.
- **Test:** `TableImportIT.endsValidationTransactionBeforeAdvisoryLocksFillLockTable`.
- **Cost:** one query per batch. With such a trigger, a unique violation between rows of different transactions shows only at the commit.
