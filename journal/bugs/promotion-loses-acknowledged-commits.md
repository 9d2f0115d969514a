# A promotion lost acknowledged commits

- **Found by:** a documented limit, reproduced by an independent test of PostgreSQL failover.
- **Symptom:** With the standby's WAL sender paused, all five acknowledged commits were missing after its promotion.
- **Cause:** A receipt needed only evidence that no candidate had been promoted.
- **Fix:** The same query returns the candidate's flushed position, and a receipt or stored refusal waits for it. An exclusion ends only after the server has caught up, and in two steps, because the model showed that a second lagging candidate could otherwise be promoted with the exclusion still in its data.
- **Test:** `CandidateFlushIT`, `model/confirmation.pml`. `PromotionIT` now loses a commit in plain SQL, and expects commits to fail while a candidate is stopped or paused.
- **Cost:** A commit waits for the slowest candidate's flush. Commits fail while a candidate is down, even if its data directory is readable, and after a failover until the others follow.
