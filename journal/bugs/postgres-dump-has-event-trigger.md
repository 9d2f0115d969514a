# An ordinary role cannot restore a dump

- **Found by:** an independent test of [the event trigger](unconfirmed-server-accepts-ddl.md).
- **Symptom:** `pg_restore --no-owner` of a superuser's installation reports errors for the event triggers, and fails if it runs in one transaction.
- **Cause:** `pg_dump` includes every event trigger that is no member of an extension.
- **Status:** open. A fix made the triggers and their function members of the extension `plpgsql`. The function dropped itself with the schema, and a round created it again. It was reverted after an independent test of administrative operations found:
  - After a restore or `pg_upgrade`, every round failed if a user's event trigger named its audit table without a schema.
  - A member's privileges are dumped without the member. A `REVOKE` on all `SECURITY DEFINER` functions made `pg_upgrade` fail, and a grant on all functions of `pg_catalog` made a superuser's restore fail.
  - `ALTER ROLE ... NOSUPERUSER` of the schema's owner silently removed the triggers, and a concurrent migration failed.
  - `uninstall` could leave the triggers behind. `DROP EVENT TRIGGER` was refused with a hint to drop `plpgsql`, on which the user's functions depend.
- **Test:** `test_ordinary_role_restores_dump_of_superuser_installation` is the expected failure. `DdlTriggerIT` has the cases that another fix must pass.
