# A cached table's trigger adds serialization failures

- **Found by:** a review of the documented limits.
- **Symptom:** A `REPEATABLE READ` transaction inserted a key that another had deleted after its snapshot, and failed with SQLSTATE 40001. It succeeds on a table that is not installed.
- **Cause:** The trigger updates the key's row in `key_version`, which the delete has written too.
- **Fix:** None, and none was tried. That row's lock orders [the key's write numbers](../../docs/correctness.md#write-numbers). The transaction changes nothing, and can be retried like any other at that level.
- **Test:** `test_repeatable_read_inserts_key_that_was_deleted_after_its_snapshot`, as an expected failure.
