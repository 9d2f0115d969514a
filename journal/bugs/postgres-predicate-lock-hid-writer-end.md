# The commit of a serializable writer that had skipped the trigger invalidated nothing

- **Found by:** a tester of the PostgreSQL write path.
- **How it showed:** a script turned `relhastriggers` off and on around an open `SERIALIZABLE` writer. After that writer's commit the row kept its old value and version, and a conditional write overwrote it.
- **Cause:** `list_open_writers` took any row of `pg_locks` for an open transaction. Predicate locks keep the virtual id of a committed transaction for as long as an overlapping one is open.
- **Fix:** `list_locks` leaves out predicate locks and other databases, and every function that reads `pg_locks` for evidence uses it.
- **Same mistake elsewhere:** `TableLocks` took a serializable commit's predicate lock on a partition for a write to it, and aborted the commit while that partition was being indexed. The installer's two queries name their modes, and are not affected.
- **Test:** `CatalogFactIT.invalidatesTableAfterUnrecordedWriterOutlastsTriggerFlag` and `CommitIsolationIT.commitsWhenTriggerReadsPartitionThatIsIndexed`.
