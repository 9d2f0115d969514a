# A locked partition blocked commits to the others

- **Found by:** an independent test of commits at stricter isolation levels.
- **How it showed:** at `repeatable read`, every commit to a table failed while one partition was locked or indexed.
- **Cause:** a commit with one snapshot locks its tables before that snapshot, so that it sees every migration. `LOCK` includes all partitions.
- **Fix (partial):** after a lock timeout, `TableLocks` locks the partitions by name and omits those that others have locked. The commit rolls back if it has used an omitted one. `LOCK` on a partition needs a privilege on it, and no other statement takes a lock without a snapshot, so a role with privileges only on the parent still waits.
- **Sibling:** at every level, a commit of 64 rows failed too, since its prepared statements lock all partitions. After a lock timeout, it now plans each row by itself if a partition is locked (`test_large_commit_ignores_lock_on_other_partition`).
- **Large commits:** 10,000 rows take 3 to 4 s on that path. A gateway's call ends after 3 s, and its next commit's epoch aborts the attempt, so repeats fail until the lock ends. A limit of 1,000 rows for the path was tried and removed: the outcome stayed `INDETERMINATE`, and commits that fit their timeout would have waited too.
- **Remainder:** at every level, a delete and a read wait for an `ACCESS EXCLUSIVE` lock on any partition (`test_delete_ignores_lock_on_other_partition`). No fix was tried.
- **Test:** `CommitIsolationIT.commitsBesideLockedPartition`, `deletesRowWhileOtherPartitionIsIndexed`, `rollsBackAttemptThatUsedSkippedPartition`.
- **Cost:** at the stricter levels, one catalog query per attempt after a lock timeout. A commit beside a locked partition took 70 to 160 ms on a loaded machine.
