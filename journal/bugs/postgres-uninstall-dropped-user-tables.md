# A role named fencecache lost its tables to uninstall, or had them hidden

- **Found by:** an independent test of the operator's tools.
- **How it showed:** that role's `CREATE TABLE orders` landed in our schema, and the last `uninstall` dropped it. Its `DELETE FROM outbox` reached our table instead of its own.
- **Cause:** `"$user"` in the default `search_path` denotes our schema for that role, and the installer took everything in the schema for its own. An upgrade dropped the user's functions likewise.
- **Fix:** the installer knows its objects by the names in its SQL files. It refuses to drop a schema that has others, and to create one that would hide an existing table from that role. It does not refuse the role as such, which is a natural name for the origins' own.
- **Test:** `SchemaOwnerIT.keepsUsersObjectsInSchemaAcrossUpgradeAndUninstall` and `refusesToShadowUsersTable`.
- **Cost:** none.
