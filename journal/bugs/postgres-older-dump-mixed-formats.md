# A dump from before the upgrade left a schema that no command explained

- **Found by:** an independent test of the operator's tools.
- **How it showed:** after `pg_restore --clean` of a format 3 dump into an upgraded database, reads failed, and `postgres install` and `uninstall` failed with unrelated SQL errors.
- **Cause:** the dump drops only the objects that it has. Those of format 4 remain and block the drop of three tables, so the schema has rows of both moments.
- **Fix:** loading the catalog recognizes the mixture, and names the remedy: drop the schema, restore again and install. Converting it in place was rejected, because nothing tells which rows came from the dump.
- **Test:** `UpgradeIT.namesRemedyAfterOlderDumpIsRestoredOverCurrentFormat`.
- **Cost:** none.
