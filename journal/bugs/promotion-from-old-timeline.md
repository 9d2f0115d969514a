# A promotion from an old timeline was forgotten

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** A candidate that had missed two failovers was promoted, written to and restarted in recovery. The primary then served again.
- **Cause:** A lower timeline number counted as an ancestor.
- **Fix:** A standby whose last history is its own gives no evidence. Comparing lists of timelines was rejected, because two promotions can choose one number.
- **Test:** `PromotionIT.refusesProbesAfterCandidateWasPrimaryOnTimelineWithSameNumber`.
- **Reproduction:** The original commits while that candidate does not stream, which is now refused. A copy confirms the first two promotions and writes in plain SQL. It shows the bug on 26d684c and passes on bbeeee7.
- **Cost:** One query after each restart of a standby.
