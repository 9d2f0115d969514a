# A commit ignored `default_transaction_isolation`

- **Found by:** a review of the commit path.
- **Symptom:** a commit ran as `READ COMMITTED` in a database whose default is `serializable`, so a trigger that relied on that level allowed write skew.
- **Cause:** the checks of fingerprints, version offsets and request ids needed a snapshot from after the commit's locks.
- **Fix:** a commit at a stricter level locks its tables before its snapshot, and finds later changes to our own tables with row locks. A concurrent attempt of its request id or key causes a serialization failure, which is retried for 2 s. Changing only the level had failed: 1,920 commits of distinct keys caused 3,423 serialization failures, because all read and write the same index pages. `SERIALIZABLE` attempts therefore run one at a time.
- **Test:** `CommitIsolationIT`, `CommitDifferentialIT.commitsWithOneSnapshotHaveEffectOfPlainSql`.
- **Cost:** at `serializable`, a slow commit delays all others. Commits a second at `read committed`, `repeatable read` and `serializable`, with 64 gateway connections in one run of 6 s on a loaded machine: 1,470, 1,350 and 1,720 for a plain table; 640, 770 and 130 with `DEFAULT now()`. None failed.
- **Open:** at `serializable`, a commit's reads of its own outbox rows lock an index page, which can abort an application's transaction. No fix was implemented. Those reads find the keys that triggers wrote. A rollback to a savepoint keeps predicate locks, so every table's trigger would have to collect its keys outside the outbox.
