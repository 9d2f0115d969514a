# Retaining uncached prefixes could stop a member or a rollback

- **Found by:** an independent test of the operator's tools. No release has either bug.
- **How it showed:** a member with a damaged `uncached-prefixes.json` exited at each start. A backup of a 26d684c cluster, taken with the new command, restored under 26d684c to a cluster that never served.
- **Cause:** the file's reader threw. The backup's row has no members, and 26d684c adopts any row with a positive version.
- **Fix:** a damaged file is logged and replaced; the row and the other origins have the prefixes. In a backup of format 2 the row has version 0, and this release still applies its prefixes.
- **Test:** `UncachedPrefixFileTest`, `ViewPublisherTest.appliesPrefixesOfBackupFromEarlierRelease`. The rollback itself has no automated test.
- **Cost:** none.
