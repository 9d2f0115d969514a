# A restore to before two restarts lowered versions

- **Found by:** a lead of an independent test of PostgreSQL failover.
- **Symptom:** New writes got versions below lost ones, which they could later reach.
- **Cause:** Each history raises versions by 2^32. The restored server did so once, and its lost histories twice.
- **Fix:** The origin passes the `version_base` of the last history that it served, and the new history starts above it. An origin that has served none of the lost histories knows no more than the database, so D6 keeps its assumption for that case.
- **Test:** `ForkIT.exceedsVersionsOfSeveralLostHistories`.
- **Cost:** None.
