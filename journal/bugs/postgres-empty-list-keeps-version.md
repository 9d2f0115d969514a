# The key of an empty list keeps its row in `view_version` (open)

- **Found by:** a comparison of the cleanup with its documentation.
- **Symptom:** the table has a row for every key of a list view that was ever written.
- **Cause:** an absent key has no version, so its row can go. An empty list is a value, and its version comes from that row.
- **Status:** no fix was implemented. These designs were rejected:
  - Deleting the row returns the key to the version that it had before its first write, so its version falls.
  - A rising floor for all keys without a row changes the version of every list that was never written, without an invalidation. A client could read the new version from one node and then the old one from another.
  - Raising the view's offset makes the deletion safe, but invalidates the whole view, so a cleanup would cause a burst of misses.
- **Test:** `test_version_of_empty_list_is_collected`, an expected failure.
