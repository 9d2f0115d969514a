# `up` removed the uncached prefixes of a restored backup

- **Found by:** an independent test of the operator's tools.
- **How it showed:** after a restore into a cluster that had had a member change, stock counts came from caches.
- **Cause:** the row's prefixes were protected only if its version exceeded the file's `published_version`, but the two counters belonged to different clusters.
- **Fix:** the first publication over the row of a backup, or of another cluster, adds its prefixes to the file.
- **Test:** `ViewPublicationIT.keepsPrefixOfBackupInClusterThatHasPublished`.
- **Cost:** a prefix that was removed after the backup applies again after the restore, until it is removed again.
