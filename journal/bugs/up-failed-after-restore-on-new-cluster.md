# `up` failed after a restore on a new cluster

- **Found by:** an independent test of the fixes of the operator's tools.
- **How it showed:** beside running nodes it exited with 1, if the member list's row came from a backup or an earlier cluster.
- **Cause:** it took the row's version for an edit of the file, and its publication was refused.
- **Fix:** it publishes only if the running view lacks something that the file has.
- **Test:** `ViewPublicationIT.startsNewClusterAfterRestoreOfBackupWithPrefix`.
- **Cost:** none.
