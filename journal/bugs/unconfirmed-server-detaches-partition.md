# An unconfirmed server detached a partition concurrently

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** `DETACH PARTITION CONCURRENTLY` failed, but the rows were gone, and the old primary kept serving them.
- **Cause:** Its first transaction commits before `ddl_command_end`.
- **Fix:** A second event trigger runs at `ddl_command_start`. PL/pgSQL sees only the statement's text there, so every concurrent detach waits for the confirmation if any cached table has partitions.
- **Test:** `ConfirmationIT.refusesTruncationOfAttachedPartitions`.
- **Cost:** One more function call in each `ALTER TABLE`.
