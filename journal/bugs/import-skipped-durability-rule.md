# `import` acknowledged rows that a failover lost

- **Found by:** testers of failover and of the operator's tools.
- **Symptom:** with an asynchronous standby, or with `*` matched by a logical subscriber, `import` succeeded where a commit was refused. The promoted standby lacked its rows.
- **Cause:** `BulkWriter` took the end of PostgreSQL's wait as proof. The installer had a third, equally weak barrier, so a migration could be lost too.
- **Fix:** both [pass the origin's decision and barrier](../postgres-command-durability.md), through `CommitGuard`.
- **Found in review:** the guard decided before its first poll, so a role without `pg_read_all_stats` was refused only after its migration had committed. And before the first installation the guard wrote no WAL, so an idle standby was never attributed. It now polls first, and takes a transaction id.
- **Test:** `CommandDurabilityIT`.
- **Cost:** each transaction of `import` logs in to every listed server once. `install --migration` needs `--asynchronous-standbys` beside asynchronous standbys.
