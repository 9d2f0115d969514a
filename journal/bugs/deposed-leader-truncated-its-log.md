# A deposed leader truncated its log before it stepped down

- **Found by:** one failure of `RecoveryIT.installedSnapshotRemovesOverwrittenEntriesBelowIt` on a loaded machine.
- **How it showed:** a leader returned from a partition, received a snapshot, and restarted after an `IllegalStateException` in Ratis. A restart needs both other members, so a further partition would have stopped commits.
- **Cause:** a member truncates conflicting entries before it passes a snapshot's last chunk to Ratis. If that was the first call of the new leader, the member still led, and appended its start entry at a term and index that it had already used.
- **Fix:** a leader refuses such a chunk. It steps down on the first reply from the new term, or when it reaches no follower, and the sender repeats the transfer.
- **Test:** `RecoveryIT.leaderDoesNotTruncateItsLogForConflictingSnapshot`.
- **Cost:** a snapshot of one chunk can be sent again.
