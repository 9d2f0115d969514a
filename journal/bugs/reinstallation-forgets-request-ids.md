# A chosen request id commits again after `uninstall` and `install` (open)

- **Found by:** a test of operator commands.
- **Symptom:** a repeat within 10 minutes committed again, and reverted a later edit.
- **Cause:** `uninstall` of the last table drops the schema with its table `request`. A generated id carries its time, so a new installation refuses its repeat. A chosen id has none.
- **Status:** no fix was implemented. These designs were rejected:
  - Keeping the table leaves data that nothing deletes if no installation follows.
  - Refusing chosen ids for 10 minutes after a reinstallation, or `uninstall` for 10 minutes after a commit, makes an outage of a repair.
- **Test:** `test_request_id_commits_once_across_reinstallation`, an expected failure.
