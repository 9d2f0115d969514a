# An excluded standby of an earlier server was confirmed

- **Found by:** an independent test of the operator's tools.
- **Symptom:** After `initdb` and a restore of the primary, its former standby was excluded and later promoted. Its origin confirmed it, and the commits since the restore were gone. `postgres include` of that standby failed, but stopped all commits.
- **Cause:** An exclusion counted only for a server with the same system identifier. `include` compared only timelines and WAL positions.
- **Fix:** An exclusion in another system's data counts as unreplicated. `include` requires the primary's system identifier and history before it changes anything.
- **Test:** `ReplacedDatabaseIT.confirmsNoExcludedStandbyOfEarlierServer`, `includesNoStandbyOfEarlierServer`.
- **Cost:** At first, [a failover after `pg_upgrade`](exclusion-from-before-upgrade-blocked-failover.md) could need an operator.
