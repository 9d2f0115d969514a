# The event trigger made migrations fail

- **Found by:** an independent test of administrative operations.
- **Symptom:** unrelated DDL during `uninstall` failed with "could not open relation". `DETACH PARTITION` failed if a user's event trigger refused drops. Also, `install` did not repair a dropped or disabled event trigger.
- **Cause:** `check_ddl` waited for the lock of a sequence that was being dropped, and its own `DROP TRIGGER` fires the user's event triggers. The event triggers were created only together with the schema's functions.
- **Fix:** `check_ddl` ignores both errors, and every `install` creates missing event triggers.
- **Test:** `DdlTriggerIT`.
- **Cost:** if a user's event trigger fails for our `CREATE TRIGGER`, a new partition has no `TRUNCATE` trigger until the next `install`. Suppressing the user's event triggers would bypass their audit, and running them under the caller's `search_path` would let the caller run code as the schema's owner.
