# Embedded rows shared an edit key, or had none

- **Found by:** a review of [edit keys](../postgres-edit-keys.md), before their release.
- **How it showed:** a quarter of eight clients' writes were `SUPERSEDED`, although their triggers only appended distinct rows to one embed. And a late write's trigger moved an item into a cart after SQL had set its `cart_id` to NULL.
- **Cause:** an embedded row's edit key was that of its parent. Siblings shared it, and a row without a parent had none.
- **Fix:** the edit key is a hash of the table's primary key whenever it has one, and NULL counts as a value. A change to those columns expires the permits.
- **Sibling:** an invalidation of the view, as by a `GRANT`, gave `SUPERSEDED` without any edit. A permit at or below a floor is now `EXPIRED` for triggers and cascades, as for the write's own rows. That outcome is recorded, so no copy commits later.
- **Tests:** `EditKeyIT` and `ViewPermitIT.tellsRowsOfOneEmbedApart`.
- **Cost:** none that three alternating runs could measure on a loaded machine. An update of an embedded row took 59 to 70 µs of backend CPU time as its own transaction (58 to 72 before), and 36 to 40 µs within one statement (34 to 48 before).
