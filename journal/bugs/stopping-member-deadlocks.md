# A stopping member could deadlock

- **Found by:** `ForeignDirectoryIT` on a machine with five runnable threads per core.
- **How it showed:** a member never finished closing, right after it had transferred its leadership.
- **Cause:** Ratis 3.3.1 joins its cache eviction thread while it holds the log's write lock. The segment of the new term had just woken that thread, which then waited for the lock.
- **Fix:** `RatisMember` ends the thread before it closes the server. Ratis has no interface for that, so it uses reflection. A server that closes itself after an error can still deadlock; the process then exits after 20 s.
- **Test:** `RecoveryIT.stopsCacheEvictionWithoutLogLock`. It checks the order, and does not force the race.
- **Cost:** none.
