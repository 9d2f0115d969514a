# A dump of one cached table does not restore in one transaction (open)

- **Found by:** a review of the PostgreSQL adapter; an independent test reproduced it.
- **How it showed:** `pg_restore --single-transaction` into another database fails on the trigger, whose function is missing there.
- **Cause:** `pg_dump --table` includes every trigger that is not internal, and no function, as for any trigger.
- **Fix:** none. Only a superuser can mark a trigger as internal, and a foreign key's internal triggers do not fire on an insert into the referenced table. A trigger that names only built-in functions was tried: its `WHEN` clause called the recorder through `query_to_xml` if that existed. It recorded all rows, but the clause runs with the writer's rights, so other writers failed with `permission denied for schema`. Granting the recorder to everyone would let any role change any key's version.
- **Test:** none.
- **Cost:** none.
