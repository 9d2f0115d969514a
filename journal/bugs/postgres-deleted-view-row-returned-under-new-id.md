# A late write restored a view's deleted row under a new primary key

- **Found by:** a tester of [edit keys](../postgres-edit-keys.md), before their release.
- **How it showed:** a view's key was a unique column of a table with a `serial` primary key. SQL deleted a row after a permit was drawn. The late write's trigger upserted it again, and the write was acknowledged.
- **Cause:** [an earlier fix](postgres-embedded-rows-shared-edit-keys.md) made the primary key a row's only edit key, and the new row had another.
- **Siblings:** the same held for a soft delete under a partial index, and for a row of a list, of an installed table, or of a listing's join.
- **Fix:** [unique indexes identify rows too](../postgres-unique-keys.md). A first fix covered only the key of a view that shows one row, and is deleted.
- **Limit:** a table without such an index; see [what remains](../postgres-unique-keys.md#what-remains).
- **Tests:** `UniqueKeyIT`, `EditKeyIT.refusesTriggerThat…UnderNewPrimaryKey` and `tellsRowsApartWhoseUniqueKeyIsNull`.
- **Cost:** one more outbox row per unique index, for a delete or a change to its columns.
