# One unreadable row got the misses of its table refused

- **Found by:** an independent test of the PostgreSQL adapter.
- **Symptom:** while one caller read a row whose virtual column divides by zero, 193 of 835 misses of valid rows failed.
- **Cause:** the error of a merged query counted against the whole key prefix.
- **Fix:** if the statement succeeds without keys, `RowQuery` bisects them and refuses only those that fail.
- **Test:** `ConcurrentMigrationIT.refusesOnlyRowThatCannotBePrinted`.
- **Cost:** a few more queries per halving, only after such an error.
