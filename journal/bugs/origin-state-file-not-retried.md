# An origin did not repeat a failed write of its state files

- **Found by:** a review of what an origin does on a full disk.
- **How it showed:** in a test, a write of `uncached-prefixes.json` failed, and the file was still missing after the cause was gone. A later restart would forget the prefixes, or with `postgres-failover.json` the excluded servers.
- **Cause:** `StateFile` wrote only when the state changed. Each failure also left a temporary file, and a stalled disk queued one write per change.
- **Fix:** a failed write is repeated every second, at most one write waits, and the temporary file is deleted.
- **Test:** `UncachedPrefixFileTest.repeatsFailedWriteAndLeavesNoTemporaryFile`.
- **Cost:** none while writes succeed. An origin that restarts before a write has succeeded still forgets the change.
