# Rows whose primary key had a column without a hash superseded each other

- **Found by:** a tester of the edit keys.
- **How it showed:** with the primary key `(tenant, cidr)`, an edit of one row made the late writes of the tenant's other rows `SUPERSEDED`.
- **Cause:** the edit key left out a column whose type has no hash function of its own, so all rows that agreed in the other columns shared it.
- **Fix:** such a table counts as having no primary key, and [its rows are told apart by their views' keys](../postgres-edit-keys.md).
- **Test:** `EditKeyIT.tellsParentsApartIfPartOfPrimaryKeyHasNoHash`.
