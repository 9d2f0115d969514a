# An unconfirmed server accepted DDL and the truncation of a partition

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** `ALTER TABLE ... USING` on a promoted copy changed rows that reads from the old primary never showed.
- **Cause:** DDL fires no table trigger, and a partition inherits no statement trigger.
- **Fix:** An event trigger refuses DDL after which a fingerprint differs, and keeps a truncation trigger on each partition. It is not created for a schema that an ordinary role owns, whose code would then run in every administrator's DDL. Without it partitions get no trigger, because a detached one would keep it and its dump would not restore elsewhere. `COMMIT PREPARED` [cannot be refused](../postgres-failover-conditions.md).
- **Test:** `ConfirmationIT.refusesOnlyDdlThatChangesCachedValues` and `refusesTruncationOfAttachedPartitions`.
- **Cost:** Each DDL statement runs one function. An unconfirmed copy refuses all DDL if no round had followed the last migration.
