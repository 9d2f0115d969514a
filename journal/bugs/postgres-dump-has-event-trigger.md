# An ordinary role could not restore a dump

- **Found by:** an independent test of [the event trigger](unconfirmed-server-accepts-ddl.md).
- **Symptom:** `pg_restore --no-owner` of a superuser's installation failed at `CREATE EVENT TRIGGER`.
- **Cause:** `pg_dump` includes every event trigger that is no member of an extension.
- **Fix:** `ALTER EXTENSION plpgsql ADD` makes it a member. Its function is a member too and is in `pg_catalog`, or `DROP SCHEMA fencecache CASCADE` would cascade to `plpgsql`. It drops itself with the schema. The first round after a complete restore or `pg_upgrade` creates it again; a promoted copy needs no confirmation before the first round anyway. A first version broke `pg_upgrade` under `ALTER DEFAULT PRIVILEGES`, because a member's privileges are dumped, so the function gets the default ones.
- **Test:** `DdlTriggerIT`, `ConfirmationIT.acceptsWritesAfterPgUpgradeResetsTimeline`. An upgrade from 15 to 17 under a running cluster passed once.
- **Cost:** `DROP EVENT TRIGGER` is refused; `ALTER EVENT TRIGGER ... DISABLE` works. A grant on all functions of `pg_catalog` puts a line for the omitted function into dumps. Each round makes one more catalog lookup, or three for an ordinary owner. An event trigger for a schema that no superuser owns is still dumped, because no round could create it again.
