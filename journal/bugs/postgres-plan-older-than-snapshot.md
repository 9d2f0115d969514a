# A read that was planned during ATTACH or DETACH PARTITION was cached with the old partitions

- **Found by:** an independent test of PostgreSQL tables and views.
- **How it showed:** rows of a newly attached partition stayed absent, and those of a partition that was pending detach stayed present, with no time limit.
- **Cause:** these commands take no lock that a read waits for. The planner had read the old partitions; the snapshot, taken later, showed the new fingerprint and its invalidation. On PostgreSQL 15 the plan with a pending partition also stayed prepared.
- **Fix:** each stored fingerprint has an id, and a read's text names the one id under which it yields rows. The statement is thus parsed after the origin saw that id. A check in an earlier statement of each read was rejected, because it leaves prepared plans in use. A commit is visible slightly before it invalidates other sessions' catalog caches, so a round also waits for that before it stores a fingerprint; this window follows from PostgreSQL's commit order and has no test.
- **Test:** `ConcurrentMigrationIT.findsRowOfPartitionAttachedDuringPlanning` and `omitsRowsOfPartitionWhoseDetachIsPending`.
- **Cost:** one comparison per query, and two more queries after each change of a fingerprint.
