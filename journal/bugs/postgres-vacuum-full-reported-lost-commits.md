# The first VACUUM FULL reported lost commits to every session

- **Found by:** a tester of the PostgreSQL write path, and a tester of listings.
- **How it showed:** after `VACUUM FULL` of the database, every connection and token got `HISTORYCHANGED`.
- **Cause:** the format scripts add columns with defaults. A table's first rewrite clears their `atthasmissing`, which gives their catalog rows a new `xmin`. The guard takes that for a change that was made and undone.
- **Fix:** the installer rewrites each guarded table that has such a column, so no later rewrite changes a catalog row. It uses `CLUSTER`, because a rewrite by `ALTER TABLE` is empty for older snapshots. A `GRANT` on `read_values`, which recording never calls, no longer counts either.
- **What remains:** a new owner, grant or statistics target of our other functions and columns still ends the history. The catalog shows only a new `xmin`, as it does after a function was replaced and restored, which can lose records. The manual says so.
- **Test:** `OwnSchemaIT.keepsHistoryAcrossStatementThatLosesNoRecord` and `UpgradeIT.keepsHistoryAcrossRewriteAfterUpgrade`.
- **Cost:** an upgrade rewrites the outbox once, while the writers of cached tables wait.
