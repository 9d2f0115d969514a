# A promotion from an old timeline was forgotten

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** A candidate that had missed two failovers was promoted, written to and restarted in recovery. The primary then served again.
- **Cause:** A lower timeline number counted as an ancestor.
- **Fix:** A standby whose last history is its own gives no evidence. Comparing lists of timelines was rejected, because two promotions can choose one number. The original reproduction commits while that candidate does not stream, which is now refused, so it was repeated with plain SQL writes.
- **Test:** `PromotionIT.refusesProbesAfterCandidateWasPrimaryOnTimelineWithSameNumber`.
- **Cost:** One query after each restart of a standby.
