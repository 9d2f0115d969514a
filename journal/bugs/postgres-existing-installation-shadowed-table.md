# An existing installation hid a table from the role `fencecache`

- **Found by:** an independent test of the operator's tools.
- **Symptom:** that role's `DELETE FROM outbox` reached our table instead of `public.outbox`.
- **Cause:** `"$user"` in the default `search_path` denotes our schema, and only the first `install` checked that.
- **Fix:** every `install` refuses, including the upgrade that each older installation needs. `postgres check` reports a table that is created later.
- **Test:** `SchemaOwnerIT`.
- **Cost:** such a database needs one `ALTER ROLE` before its upgrade.
