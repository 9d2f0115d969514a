# A commit with an unknown outcome overwrote a later one of another gateway

- **Found by:** an independent test of the gateway.
- **Symptom:** A caller got `INDETERMINATE` during a partition, or gave up during a pause of the origin, and then committed the same key through another gateway. The first write took effect last.
- **Cause:** A writer's epoch supersedes only the attempts of its own process. The attempt waited in the sender's kernel, which retransmitted it, or in the socket of the paused origin, which refused such commits only after a pause of 30 s.
- **Fix:** An attempt states its call's deadline in the origin's monotonic clock, which the client samples with a ping, and the origin refuses it afterwards. The sample is older than its arrival, so the deadline can only be early. For callers that give up sooner, an origin refuses what it reads after a pause of 1 s, and every close of a connection that has carried a commit is a reset, also when the process dies. A first fix closed a silent connection when a commit timed out, which cannot withdraw an attempt from a proxy.
- **Limit:** If a caller gives up before any reply, its request can be delayed before it reaches a gateway, and then has the same bytes as a new one. An attempt that the database has already started can also still commit. Repeating the commit under its id settles both.
- **Test:** `CommitDeadlineTest`, `CommitResetTest`, `OriginTest.refusesCommitThatArrivesAfterItsDeadline` and `refusesCommitThatWaitedInSocketDuringLongPause`.
- **Cost:** Eight bytes per commit, and a ping per client every 30 s. The first commit on a connection waits for one round trip, and commits wait for about 0.3 s after a pause of the origin.
