# A cached table's trigger adds serialization failures

- **Found by:** a review of the documented limits.
- **Symptom:** A `REPEATABLE READ` transaction inserted a key that another had deleted after its snapshot, and failed with SQLSTATE 40001. It succeeds on a table that is not installed.
- **Cause:** The trigger updated the key's row in `key_version`, which the delete had written too.
- **Fix:** Updates and deletes [only append to the outbox](../postgres-permits.md). An insert still conflicts with a concurrent insert of its key, even one that was deleted again.
- **Test:** `test_repeatable_read_inserts_key_that_was_deleted_after_its_snapshot`.
