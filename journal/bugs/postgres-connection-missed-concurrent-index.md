# A connection missed an index during its concurrent build

- **Found by:** a tester of the unique keys.
- **How it showed:** 8 of 600 late writes restored a row that was deleted while `CREATE UNIQUE INDEX CONCURRENTLY` waited.
- **Cause (inferred):** a trigger that is being planned when the index becomes ready keeps the earlier catalog until the build ends.
- **Fix:** the permit floor rises again when the index becomes valid. A write that arrives before then, or after a failed build, can still pass.
- **Test:** `UniqueKeyIT.expiresPermitWhenIndexBecomesValid`, which sets the flag and does not force the race.
