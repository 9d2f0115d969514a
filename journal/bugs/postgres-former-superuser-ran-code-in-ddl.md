# A former superuser ran code in every role's DDL

- **Found by:** an independent test of administrative operations.
- **Symptom:** after `ALTER ROLE ... NOSUPERUSER`, the role that had run `install` could replace a function that the event triggers call, and so run code in a superuser's session. `REASSIGN OWNED` from that role to an ordinary one failed.
- **Cause:** the role owned the event triggers, their function, and everything that the function calls and reads.
- **Fix:** a superuser's `install` gives the event triggers and `check_ddl` to the bootstrap superuser. `check_ddl` contains the code that guards partitions and recognizes a promotion, which needs only the catalogs and a sequence. It compares fingerprints only if superusers own the schema and all in it; otherwise all DDL waits on an unconfirmed server. Giving the whole schema to the bootstrap superuser was rejected, because it would lock out origins that use the demoted role.
- **Test:** `DdlTriggerIT`. Its test of a demoted owner asserted that the owner's code runs, and now asserts that it does not.
- **Cost:** a dump names the bootstrap superuser as an owner, and `DROP OWNED` of the installer needs `CASCADE`. A restore with `--no-owner` gives the three objects to the restoring role until the next `install`.
