# A restore or a reinstallation cancelled published uncached prefixes

- **Found by:** independent tests of the operator's tools and of PostgreSQL writes.
- **How it showed:** stock counts came from caches again after `restore`, or after the last table was uninstalled and installed.
- **Cause:** a backup omitted the member list's row, and the last `uninstall` dropped it with the schema.
- **Fix:** a backup keeps the row's prefixes without its members, and `uninstall` keeps a schema whose row has any. For a backup from before the publication, each origin also keeps the prefixes in its directory, and starts as if its configuration had them. It keeps their version too, so that a restored row's earlier removal does not count, and an outdated file cannot be published over them. A primary whose directory was lost takes the prefixes with which the other origins start, unless they adopt a restored row before it connects.
- **Not fixable:** if the backup precedes the publication, all directories are new and all hosts have the earlier file, every input of the origins equals that of a cluster that never published.
- **Test:** `ViewPublicationIT.keepsPrefixAfterRestoreOfBackupThatPrecedesIt`, `keepsPrefixAfterRowIsSetBackToItsEarlierRemoval`, `ViewPublisherTest.addsPrefixesThatAnotherMemberHasStartedWith`, `BackupIT.restoresPublishedUncachedPrefixesWithoutMembers`, `InstallerIT.keepsPublishedUncachedPrefixesAcrossUninstallAndInstall`.
- **Cost:** such a schema remains after the last `uninstall`. Each member of the primary group has a connection to each replica, with one message every 2 s.
