# The first `up` waited for a delayed standby

- **Found by:** an independent test of PostgreSQL deployments.
- **Symptom:** With `recovery_min_apply_delay = 1h` on an unpromotable standby, `up` failed after 180 s and gave no reason.
- **Cause:** A standby's origin has no history until it has replayed a round, and only a server that was down was exempt from the wait.
- **Fix:** A standby that is no failover candidate is exempt after 10 s. A candidate is still awaited, because commits need its replay, and its origin logs the reason.
- **Test:** `CandidateFlushIT.requiresFirstRoundOnlyOnCandidate`.
- **Cost:** Such a node reports readiness while it serves no reads.
