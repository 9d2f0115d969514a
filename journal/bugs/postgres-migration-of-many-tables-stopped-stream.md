# One migration of many cached tables stopped the invalidation stream

- **Found by:** an independent test of the core.
- **How it showed:** after one transaction altered 150 tables, relays stood still for 73 s and every read bypassed the cache.
- **Cause:** each prefix is 4,096 records, all prefixes of a batch had one position, and a position is never split, so it exceeded the largest message.
- **Fix:** a batch reserves a position per prefix. Replacing many prefixes with the empty one was rejected, because it invalidates the other tables too.
- **Test:** `PlainSqlIT.invalidatesEachTableOfMigrationAtItsOwnPosition`.
- **Cost:** none.
