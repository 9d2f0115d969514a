# A change to a unique index hid a released key

- **Found by:** a tester of [unique keys](../postgres-unique-keys.md), before their release.
- **How it showed:** SQL deleted a row after a permit was drawn, and the late write's trigger restored it. In between, a column had become `citext`, or the index was dropped, or replaced by one with another column order.
- **Cause:** the released and the claimed key had different hashes, and nothing expired the permit.
- **Fix:** each partition has a fact with a hash of its unique indexes and their columns' types. A change to it raises the permit floor and invalidates nothing. `REINDEX`, an equal index and a new partition keep permits.
- **Rejected:** hashing in column order covers only one of the migrations. A digest of the known index rows is cheaper, but misses a new index, and so its later drop.
- **Tests:** `UniqueKeyIT.expiresPermitIf…` and `invalidatesNothingForIndexBuildAndKeepsPermitAcrossReindex`.
- **Cost:** none in the trigger. Each round and each read statement computes a digest, which now looks up indexes by table. The times are the best of 7 runs on a loaded machine, before and after.

| The table | Digest | Facts, after a migration or for a fallback read |
|---|---|---|
| Unpartitioned | 13, 20 µs | 0.28, 0.30 ms |
| 1,000 partitions | 0.6, 1.4 ms | 17, 37 ms |
