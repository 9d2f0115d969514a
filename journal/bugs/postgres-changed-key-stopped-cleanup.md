# After a view's key was changed, every cleanup failed

- **Found by:** an independent test of PostgreSQL tables and views.
- **How it showed:** tombstones stayed, and each cleanup logged `invalid input syntax for type bigint`.
- **Cause:** the cleanup cast the stored keys of the old definition to the new key's types, and one prefix's failure ended the whole run.
- **Fix:** a key that cannot be cast is absent. A table that cannot be read no longer stops the cleanup of the others.
- **Test:** `CleanupIT.collectsVersionsWhoseKeysHaveFormerType`.
- **Cost:** a chunk with such a key is looked up key by key.
