# A restarted gateway refuses reads while commits are blocked

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** While a standby did not stream, one of two gateways crashed and was started again. It refused reads that the other gateway served.
- **Cause:** A gateway replies only as a member of the roster, and joining needs a commit. A new probe cannot replace that: the other gateway would not learn of the reply, and could then return an older version.
- **Partial fix:** A gateway that is no member replies with a state whose position it saw over 5 s ago, since every gateway's reads reflect that state. It still reports that it is not ready.
- **Open:** It refuses a newer state after 3 s. On PostgreSQL a row that was just read from the database has the latest position, so while SQL writes continue, only rows that have been cached for 2 s are served. Serving the others needs a message with which a non-member raises the members' floors.
- **Test:** `GatewaySimulationIT.repliesOnlyWithAgedStatesWhileRosterCommitIsBlocked`; `test_gateway_that_cannot_join_roster_reads_recent_version`, as an expected failure.
- **Cost:** None for a member.
