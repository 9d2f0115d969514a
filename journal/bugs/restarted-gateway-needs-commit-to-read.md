# A restarted gateway refuses reads while commits are blocked

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** While a standby did not stream, one of two gateways crashed and was started again. It refused reads that the other gateway served.
- **Cause:** A gateway replies only as a member of the roster, and joining needs a commit. A new probe cannot replace that: the other gateway would not learn of the reply, and could then return an older version.
- **First fix:** A gateway that is no member replies with a state whose position it saw over 5 s ago. On PostgreSQL a miss has the latest position, so misses still failed.
- **Later:** The roster's commits stopped waiting for standbys, which removed that trigger. A lock on the roster's table still showed the bug.
- **Fix:** It asks a member to settle a newer state. The member treats the state like one of its own replies, so the proof and the model need no new case. The gateway still reports that it is not ready.
- **Not chosen:** Sending floors to every listed gateway. That works without any member, but fails while one listed gateway is down, which cannot be evicted without a commit either.
- **Remainder:** If every gateway restarts while the roster cannot be written, none is a member. `test_gateway_reads_recent_version_while_none_can_join_roster` is expected to fail.
- **Test:** `GatewaySimulationIT.repliesWithNewStatesThroughMemberWhileRosterCommitIsBlocked`, `test_gateway_that_cannot_join_roster_reads_recent_version`.
- **Cost:** Two message types. A member of an earlier release does not answer them, and the read then fails as before.
