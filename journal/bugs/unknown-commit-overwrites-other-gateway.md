# A commit with an unknown outcome overwrote a later one of another gateway

- **Found by:** an independent test of the gateway.
- **Symptom:** A caller got `INDETERMINATE` during a partition, or gave up during a pause of the origin, and then committed the same key through another gateway. The first write took effect last.
- **Cause:** A writer's epoch supersedes only the attempts of its own process. The attempt waited in the sender's kernel, which retransmitted it, or in the socket of the paused origin, which refused such commits only after a pause of 30 s.
- **Fix:** When a commit ends without an outcome on a connection that has been silent for 200 ms, the client closes that connection. Every close of a connection that has carried a commit is a reset, also when the process dies. An origin refuses what it reads after a pause of 1 s; a caller that still waits resends it.
- **Remains:** A proxy between the client and the origin, or PostgreSQL itself, can hold an attempt that no process can withdraw. A deadline in the attempt would need a clock that both sides share, and would not cover a caller that gives up early: its request can be delayed before it reaches any gateway, and then looks like a new one. Repeating the commit under its id settles it.
- **Test:** `CommitWithdrawalTest`, `CommitResetTest`, `OriginTest.refusesCommitThatWaitedInSocketDuringLongPause`.
- **Cost:** Commits wait for about 0.3 s after a pause of the origin.
