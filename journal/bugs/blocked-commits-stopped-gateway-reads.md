# Gateways refused reads in a new history while commits were blocked

- **Found by:** an independent test of the clients.
- **Symptom:** After PostgreSQL restarted without its synchronous standby, two gateways refused every read, although a Java client could read.
- **Cause:** A gateway among several committed the roster again in each history, so that a removal by its predecessor would conflict.
- **Fix:** It skips that commit if the new history has the roster of its previous term, with which the removal already conflicts. A gateway that starts, or whose entry was lost, still needs a commit.
- **Test:** `GatewaySimulationIT.entersHistoryThatKeepsTheRosterWithoutCommitting`.
- **Cost:** None.
