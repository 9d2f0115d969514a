# A cache node ran out of memory when it answered held reads

- **Found by:** an independent test of the core.
- **How it showed:** 4,000 pipelined reads of a 1 MiB value waited for the stream. The next commit released them, and the node exited with `OutOfMemoryError`. Twelve ordinary clients did the same during a backlog.
- **Cause:** all held reads were answered in one event, without backpressure. On a node with several event loops each value was copied into a queue for the connection's loop, which no limit counted.
- **Fix:** a held read is answered only while its connection is writable, and fails after 3 s otherwise. Values that wait for another loop count against 1 MiB per connection and 32 MiB per node.
- **Found in review:** waiters for a lease had the defect too, if their floor was above the fill's position: the entry was copied for each. They now share one copy.
- **Test:** `LeaseTest.holdsReleasedReadUntilItsConnectionIsWritable`, `sharesOneCopyOfEntryAmongWaitersWithHigherFloor` and `PooledConnectionTest`.
- **Cost:** four atomic additions per hit that is sent outside the lock-free path of a node with several loops.
