# A late write restored a view's deleted row under a new primary key

- **Found by:** a tester of [edit keys](../postgres-edit-keys.md), before their release.
- **How it showed:** a view's key was a unique column of a table with a `serial` primary key. SQL deleted a row after a permit was drawn. The late write's trigger upserted it again, and the write was acknowledged.
- **Cause:** [an earlier fix](postgres-embedded-rows-shared-edit-keys.md) made the primary key a row's only edit key, and the new row had another.
- **Fix:** the key of a view that shows one row has an edit key too. It is recorded only when a row takes or leaves that key.
- **Sibling:** a second tester showed that a row also leaves the key when it stops matching the view's `where`, as by a soft delete. A change of those columns now records the edit key too. So does a view that is stored as a listing, such as one with an enum key.
- **A regression of the fix:** all rows whose key is NULL shared that edit key, and superseded each other. They now have none.
- **Limit:** in a list, an installed table, or a view whose key is in a joined table, a row with a new primary key is a new row. Treating it otherwise would make appends to one list supersede each other.
- **Test:** `EditKeyIT.refusesTriggerThat…UnderNewPrimaryKey` and `tellsRowsApartWhoseUniqueKeyIsNull`.
- **Cost:** one more outbox row per insert, delete or key change of such a table.
