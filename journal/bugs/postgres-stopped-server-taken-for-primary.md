# A stopped server was taken for the primary

- **Found by:** an independent test of PostgreSQL failovers and restores.
- **Symptom:** after `pg_upgrade`, the origin never served again. After a reverted failover, the backup origin never took over.
- **Cause:** `PromotionGuard` compared only the timelines of the last replies, whatever their age and system identifier.
- **Fix:** a successor must pass `ServerStatus.isSuccessorOf`, as a recorded promotion must. Among writable servers, one that still answers comes first. This only routes requests: each probe still needs its own evidence.
- **Test:** `OutageIT.servesUpgradedServerWhileFormerPrimaryIsStopped` and `backupTakesOverAfterFailoverIsReverted`.
- **Cost:** none.
