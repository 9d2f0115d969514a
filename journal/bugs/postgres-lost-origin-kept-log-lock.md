# A lost or paused origin kept the log's lock

- **Found by:** an independent test of PostgreSQL failovers and restores.
- **Symptom:** all reads failed for 16 minutes, or for as long as the pause.
- **Cause:** a round sent its pages before its commit. A reply above the socket buffers blocked the backend, which held the lock. Loading a checkpoint held the row of `history` in the same way.
- **Fix:** the round commits its batch first. Pages and checkpoints are read in one snapshot, with neither lock. For the locks of commits, the server ends an origin's session after 5 s of an idle transaction or without a TCP acknowledgement.
- **Test:** `OutageIT.holdsNoLockWhileSendingPages`, `ConnectionIT.releasesLocksOfTaskThatStalls`.
- **Cost:** a second transaction in each round's one round trip; three runs of `bench postgres` showed no loss. A partition of over 5 s ends the origin's connections.
