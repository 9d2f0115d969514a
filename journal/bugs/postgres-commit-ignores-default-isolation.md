# A commit ignores `default_transaction_isolation` (open)

- **Found by:** a review of the commit path.
- **Symptom:** a commit runs as `READ COMMITTED` in a database whose default is `serializable`, so a trigger that relies on that level is not protected.
- **Cause:** the checks of fingerprints, version offsets and request ids need a snapshot from after the commit's locks.
- **Tried:** beginning the transaction as `SERIALIZABLE`. 1,920 commits of distinct keys by 32 callers all succeeded, but only after 3,423 serialization failures. Those checks then also read a snapshot from before the locks, and so could miss a concurrent migration. The change was dropped.
