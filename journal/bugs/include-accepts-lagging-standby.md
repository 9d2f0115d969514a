# `postgres include` made a lagging standby a candidate

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** The standby was then promoted and confirmed without an acknowledged commit.
- **Cause:** The command deleted the exclusion at once.
- **Fix:** It waits for the standby to catch up, and then takes the two steps of an origin.
- **Test:** `CandidateFlushIT.includesNoStandbyThatLacksAcknowledgedCommit`.
- **Cost:** The command fails if a candidate lags for 10 s.
