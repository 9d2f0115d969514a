# The cleanup gave serialization failures to a table's only writer

- **Found by:** a tester of the write path.
- **How it showed:** one connection at `REPEATABLE READ` replaced rows by `DELETE` and `INSERT`. About 1 in 300 of its transactions failed with "concurrent delete".
- **Cause:** `lock_key` waited for a row of `key_lock` that the cleanup had locked, and the cleanup then deleted it.
- **Fix:** above `READ COMMITTED`, `lock_key` inserts again after a serialization failure. Another writer of the key leaves a row that the snapshot cannot see, so that conflict remains.
- **Test:** `WriteNumberIT.insertsKeyWhoseLockRowTheCleanupIsDeleting`.
- **Cost:** at those levels, a subtransaction for each key that a commit writes, or that SQL inserts twice between two cleanups.
