# A dump of one cached table does not restore in one transaction (open)

- **Found by:** a review of the PostgreSQL adapter; an independent test reproduced it.
- **How it showed:** `pg_restore --single-transaction` into another database fails on the trigger, whose function is missing there.
- **Cause:** `pg_dump --table` includes every trigger that is not internal, and no function, as for any trigger.
- **Fix:** none. Only a superuser can mark a trigger as internal, and a foreign key's internal triggers do not fire on an insert into the referenced table. A trigger that names only built-in functions was tried: its `WHEN` clause called the recorder through `query_to_xml` if that existed. It recorded all rows, but the clause runs with the writer's rights, so other writers failed with `permission denied for schema`. Granting the recorder to everyone would let any role change any key's version.
- **Other designs,** each tried as the table's owner on PostgreSQL 15:
  - A trigger cannot be a member of an extension. With its function as a member, or with `DEPENDS ON EXTENSION`, it is still dumped. With the table as a member, the dump lacks the table.
  - A partition's inherited trigger is omitted, but the dump then attaches the table to a missing parent, and `ADD COLUMN` fails.
  - Setting `tgisinternal` is denied. A superuser can set it, but the owner's `DISABLE TRIGGER ALL`, which `pg_restore --disable-triggers` runs, then fails with "is a system trigger". Full dumps and `pg_upgrade` would also lose the triggers.
  - `pg_dump`'s query for triggers has no other condition than these two, `tgisinternal` and `tgparentid`.
- **Why no fix remains:** every object through which a write runs our code (trigger, rule, default, constraint, index, policy) is dumped with the table, by name. So it can name only built-in functions, and those of a trigger run with the writer's rights. Logical decoding needs no such object, but needs `wal_level=logical` and the replication privilege, and cannot assign a version in the writer's transaction.
- **Test:** `test_dump_of_one_table_restores_in_one_transaction`, an expected failure.
- **Cost:** none.

## `--exclude-schema=fencecache`

This dump has the same triggers, and the event triggers, which belong to no schema. It would restore if their functions were in the tables' own schemas and did nothing without the schema `fencecache`. That was not tried: those functions would outlast `DROP SCHEMA fencecache CASCADE`, would need `CREATE` on the user's schemas, and would skip recording silently while the schema is renamed. `test_dump_without_schema_restores_in_one_transaction` is the expected failure.
