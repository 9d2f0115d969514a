# A dump from before the first start reused the range of lost versions

- **Found by:** an independent test of the PostgreSQL fixes.
- **Symptom:** after the restore of a dump from between `install` and `up`, commits got versions among those of the lost commits, so an old condition could match another value.
- **Cause:** a database's first history raised no version.
- **Fix:** a history without an ancestor starts its versions no lower than the clock.
- **Test:** `InstallerIT.raisesVersionsAfterRestoreOfDumpWithoutHistory`.
- **Cost:** none.
