# A candidate with other WAL counted as having a commit

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** After two promotions to one timeline number, or a physical restore of the primary, commits were acknowledged that the promotion of a candidate then lost.
- **Cause:** The check compared only the timeline and the LSN.
- **Fix:** The candidate must also have replayed the start of a history on the running primary. A streaming receiver was rejected as evidence, because it can stream from the other server.
- **Test:** `CandidateFlushIT.acknowledgesNoCommitWhileCandidateHasOtherWalOnSameTimeline`.
- **Cost:** After each start or promotion of the primary, commits wait once for the candidates' replay.
