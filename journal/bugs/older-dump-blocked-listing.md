# After the restore of an older dump, a listing could not be installed again

- **Found by:** a tester of the operator's tools.
- **Symptom:** `install --views` failed with "relation already exists", and `uninstall` did not know the view.
- **Cause:** `pg_restore --clean` drops only what the dump has. The installer dropped only the objects of the restored definitions.
- **Fix:** A new listing replaces any objects of its name. Each `install` drops the entry tables, functions and triggers that no definition owns, with their queued changes. Until then the cluster still refuses reads, and names that command.
- **Test:** `RedefinitionIT.installsListingAfterRestoreOfOlderDump`.
- **Cost:** None.
