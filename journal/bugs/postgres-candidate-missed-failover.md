# An excluded candidate that had missed a failover was confirmed

- **Found by:** an independent test of the PostgreSQL failover fixes.
- **Symptom:** the promoted candidate accepted writes, while the primary that had excluded it served stale rows.
- **Cause:** its origin queried only the primary that the candidate's outdated data named, which was stopped.
- **Fix:** the origin queries every listed server that accepts writes. An exclusion on a server that it cannot reach stays unknown to it.
- **Test:** `ConfirmationIT.confirmsNoServerThatWasExcludedAfterFailoverThatItMissed`.
- **Cost:** one query per writable server in a confirmation. An outdated exclusion on a former primary that still runs leaves the confirmation to an operator.
