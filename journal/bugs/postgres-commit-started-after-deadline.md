# A commit started after its deadline and reverted a write through another gateway

- **Found by:** an independent test with a stalled standby.
- **How it showed:** a write timed out, its caller wrote the key through a second gateway, and the first write then committed.
- **Cause:** the deadline was checked only on arrival at the origin. The attempt could then wait for a standby, in the commit queue, in a pooler or for a lock.
- **Fix:** the origin converts the deadline to the server's clock, and the transaction refuses to start after it. One that passes it while running rolls back if another transaction has written one of its rows meanwhile, or if a checkpoint prevents that comparison. Rolling back every late transaction would make a slow commit impossible through a gateway.
- **Test:** `CommitAttemptIT.refusesAttemptThatReachesServerAfterItsDeadline`, `rollsBackAttemptAfterItsDeadlineOnlyIfItsRowWasWritten`.
- **Cost:** about one query of the server's clock per second while commits arrive. A commit that takes longer than its timeout and writes a frequently written row fails on every repetition, because each of those writes could be its caller's next one.
- **Open:** no fix of that regression was implemented. The transaction cannot tell another program's write from its caller's. It could commit while a repetition of its id waits at the origin, but only the origin knows of that, so `COMMIT` would need a second round trip with the rows locked. Locking the contended rows first on a repetition would block the application's writers for the commit's whole duration, and could deadlock with them.
