# Calls on a table with 1,000 partitions filled PostgreSQL's lock table

- **Found by:** a tester of limits.
- **Symptom:** About 1% of the application's queries of an uncached table failed with "out of shared memory".
- **Cause:** Merged reads and commit groups lock every partition and index, and ran on up to 19 connections.
- **Fix:** `fencecache.count_lock_slots` computes how many such statements fit into half of the lock table. A read waits for a slot of its origin. A commit group takes an advisory lock as its slot. Without one, its commits of that table run alone and lock only their rows' partitions.
- **Test:** `LockTableIT`.
- **Cost:** With the default settings, reads and commits are limited from about 270 and 130 relations on. One statement of each kind always runs, so a table that exceeds the lock table by itself still needs a higher `max_locks_per_transaction`. Commits of 64 or more rows, and all commits at a stricter isolation level than `read committed`, still lock every partition without a slot.
