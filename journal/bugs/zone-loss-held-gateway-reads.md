# The surviving gateways held every read for 5 s after a failover

- **Found by:** a tester who recorded histories under overlapping faults.
- **How it showed:** the zone with the PostgreSQL primary and one gateway was lost. After the promotion, 21 of 60 reads of an unedited row failed at the other gateways, and the rest waited for up to 3 s.
- **Cause:** a new history starts a new term, which assumes a lease of 5 s for each listed gateway. The lost one acknowledged nothing. Only non-members were allowed to reply with states over 5 s old, and they forgot those states' position in a new history.
- **Fix:** the position is kept through the fork, and members use it too. It replaces the publisher's own copy. No read failed, and the slowest took 0.2 s.
- **Rejected:** keeping each lease's expiry across the fork. The holder can have evicted this gateway in a commit that the failover lost, and then reads for 4.5 s without a lease. The model's mutant `LEASE_EXPIRY_SURVIVES_FORK` shows it.
- **Remainder:** commits and versions under 5 s old still wait for the lease, for the same reason. On PostgreSQL a miss has the latest position, so it waits too; `test_gateway_reads_once_database_returns_without_other_gateway` is expected to fail.
- **Test:** `GatewaySimulationIT.repliesWithAgedStatesInNewHistoryWhileLostGatewayIsListed`, `ExpiredPositionTest`; the model's search `gateway_failover`.
- **Cost:** none. A near hit reads one more volatile field.
