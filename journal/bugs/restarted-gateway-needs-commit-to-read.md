# A restarted gateway refuses reads while commits are blocked

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** While a standby did not stream, one of two gateways crashed and was started again. It refused reads that the other gateway served.
- **Cause:** A gateway replies only as a member of the roster, and joining needs a commit. A new probe cannot replace that: the other gateway would not learn of the reply, and could then return an older version.
- **Not fixed:** No change was attempted. A gateway outside the roster could still return versions that are over 5 s old, since every gateway reflects those. That changes the proof, the model and the readiness check.
- **Test:** `test_restarted_gateway_reads_while_commits_are_blocked`, as an expected failure.
