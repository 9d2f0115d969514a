# The built-in store on loopback needs no credential

- **Found by:** a review of the documented limits.
- **Symptom:** After a plain `up`, any local user can read and commit every row.
- **Cause:** `authentication` is off by default there.
- **Fix:** None, and none was tried. The manual promises that default, so changing it would lock out programs that follow the manual. `"authentication": true` closes it.
- **Test:** `test_loopback_store_refuses_commit_without_credential`, as an expected failure.
