# A cluster committed before a dump's restore had ended

- **Found by:** a tester of the operator's tools.
- **How it showed:** during `pg_restore`, the delete of a referenced row was acknowledged. The restore then failed to add the foreign key.
- **Cause:** a copy's first round waited only for the objects of the schema `fencecache`. Foreign keys follow those, and with several jobs so can any index or trigger.
- **Fix:** it also waits until the materialized view `restore_marker` is populated. A restore refreshes such views in a last pass, after all jobs have finished. A data-only restore into a copy of the schema never does, and is recognized because its rows are newer than our triggers.
- **Rejected:** waiting while a session is named `pg_restore`, which misses `psql` and a restore in sections. A stored hash of the constraints is outdated by a migration while no cluster runs.
- **Tests:** `RecoveryIT.servesNothingUntilDumpIsRestoredAndThenRaisesVersions`, and `DataOnlyRestoreIT.loadsDataIntoCopyOfSchema`.
- **Cost:** a restore that is cut short, or whose list omits the refresh, needs the statement that the error names. A script that truncates everything in `pg_stat_user_tables` must skip materialized views, as `InstallerIT` now does.
