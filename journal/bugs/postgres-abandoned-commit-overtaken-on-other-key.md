# A commit that timed out removed a later commit of another key

- **Found by:** an independent test of the gateway.
- **How it showed:** the delete of a locked seller timed out, and the connection's next commit inserted a product. The delete then committed, and its cascade removed the product.
- **Cause:** on PostgreSQL, a higher epoch superseded only the attempts that shared a key with it.
- **Fix:** it supersedes all of the writer's, as in the built-in store. A check before the writes refuses only the superseded transactions of a group; one after the last trigger rolls the group back. Above `read committed`, the second check sees no later commit, but neither do the writes, and PostgreSQL aborts a cascade or update that meets one.
- **Test:** `CommitAttemptIT.refusesAttemptAfterItsWriterHasCommittedWithHigherEpoch`, `rollsBackRunningAttemptAfterHigherEpochHasCommittedOtherKey`.
- **Cost:** each unknown outcome restarts the commits that its client has in progress. With about six per second on one gateway, in one run of 15 s on a loaded machine, short commits all succeeded at 58% of their former rate; 1 of 6 that took 300 ms failed, as did 3 of 4 that took 1 s. Raising the epoch only for an attempt of the current epoch did not help.
