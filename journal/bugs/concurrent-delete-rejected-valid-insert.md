# A valid write was rejected as suppressed by a trigger

- **Found by:** the history checker, in an independent test of PostgreSQL failover.
- **Symptom:** A `PUT` of a contended key on a table with a trigger got `REJECTED`.
- **Cause:** Its `INSERT ... ON CONFLICT DO NOTHING` met a concurrent insert, and a third transaction deleted that row before `verify_write` looked for it.
- **Fix:** The commit is retried if the key has a version from after the statement's start.
- **Test:** `UserTriggerIT.retriesInsertWhoseConflictingRowIsDeletedConcurrently`.
- **Cost:** One lookup after an insert that wrote no row.
