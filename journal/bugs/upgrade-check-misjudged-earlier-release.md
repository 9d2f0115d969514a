# The upgrade check failed on PostgreSQL, and the changelog omitted the raised versions

- **Found by:** `scripts/check-upgrade 26d684c --only postgres --all-at-once`.
- **How it showed:** 290 answers had a higher version than their commit's receipt. In each of two runs, a list view also missed the session's own edit.
- **Cause:** a new schema format changes every fingerprint, which raises all versions. The changelog did not say so, and the check expected it only from releases without views. The lists were read through a gateway and a client of 26d684c, which have [that bug](list-view-missed-own-write.md).
- **Fix:** the changelog says that versions rise, and the check expects it whenever `install` changes the format. For commits that start while a process of the earlier release runs, it applies that release's rule for lists.
- **Test:** the checker's `test_page_misses_own_update_of_inserted_row` and `test_page_misses_own_insert_before_upgrade`.
- **Review:** an independent test found that the raise turned off three checks of versions and conflicts for the rest of the run. They now exempt only writes from before the upgrade (`test_versions_are_checked_for_writes_after_they_were_raised`).
