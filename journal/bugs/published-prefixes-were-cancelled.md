# A restore or a reinstallation cancelled published uncached prefixes

- **Found by:** independent tests of the operator's tools and of PostgreSQL writes.
- **How it showed:** stock counts came from caches again after `restore`, or after the last table was uninstalled and installed.
- **Cause:** a backup omitted the member list's row, and the last `uninstall` dropped it with the schema.
- **Fix:** a backup keeps the row's prefixes without its members, and `uninstall` keeps a schema whose row has any. For a backup from before the publication, each origin also keeps the prefixes in its directory, and starts as if its configuration had them.
- **Test:** `ViewPublicationIT.keepsPrefixAfterRestoreOfBackupThatPrecedesIt`, `BackupIT.restoresPublishedUncachedPrefixesWithoutMembers`, `InstallerIT.keepsPublishedUncachedPrefixesAcrossUninstallAndInstall`.
- **Cost:** such a schema remains after the last `uninstall`.
