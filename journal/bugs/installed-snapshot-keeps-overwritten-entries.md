# A member kept overwritten entries below an installed snapshot

- **Found by:** an independent test of the assumptions about libraries.
- **How it showed:** a former leader installed a snapshot, led again and refilled an empty member from its uncommitted entries. Acknowledged rows were missing there, or the refill never ended.
- **Cause:** Raft discards a log that conflicts with a snapshot. Ratis keeps any segment that ends after it.
- **Fix:** `GuardedProtocol` truncates such a log at the snapshot's index before the last chunk, so that Ratis purges the rest. Truncating at the commit index was rejected: entries above it can be committed. `LogVerifier` deletes conflicting segments that a power loss or an earlier release left. A chunk of an unknown transfer is now refused instead of restarting the member, and a read error in the term file counts as damage.
- **Test:** `RecoveryIT.installedSnapshotRemovesOverwrittenEntriesBelowIt`, `RecoveryIT.snapshotChunkOfUnknownTransferIsRefusedWithoutRestart` and `DataDirectoryTest.deletesSegmentsThatConflictWithInstalledSnapshot`. The read error has no test.
- **Cost:** a start reads one more segment.
