# A repeated permit returned a version that its row never had

- **Found by:** a tester who followed other testers' leads.
- **How it showed:** a table was uninstalled between two copies of a write. The second succeeded with a version that was millions lower.
- **Cause:** a key without a table was sent under the reserved table's prefix, and `list_repeated_versions` applied that table's offset.
- **Fix:** such a key has no prefix, and gets the stored version.
- **Test:** `PermitIT.repeatsVersionsAfterTableIsUninstalled`.
