# Locked rows and tables got other commits refused

- **Found by:** an independent test of PostgreSQL migrations and batch jobs.
- **How it showed:** While commits waited for locks, 85% of the commits to other rows or tables got `OVERLOADED`.
- **Cause:** All members of a failed group joined one queue, whose 12 connections each waited 900 ms for a lock.
- **Fix:** Only six of those connections wait. The other six give up after 2 ms, and such a commit backs off.
- **Test:** `CommitQueueIT.commitsUnlockedRowBehindManyLockedOnes`.
- **Cost:** A commit in a group with a blocked one still takes about 70 ms.
