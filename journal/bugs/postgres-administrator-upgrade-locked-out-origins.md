# An upgrade that an administrator ran locked out the origins

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `install` exited with 0, and the origins' role then got `permission denied`.
- **Cause:** new tables and all functions belonged to the role that ran the script.
- **Fix:** each script ends by giving its objects to the schema's owner. `SET ROLE` was rejected, because the running role may own tables that the schema's owner does not.
- **Test:** `SchemaOwnerIT.keepsOwnerAfterUpgradeByAdministrator`.
- **Cost:** none.
