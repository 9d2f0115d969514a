# A cascade into embedded rows was quadratic above `read committed`

- **Found by:** a review of [edit keys](../postgres-edit-keys.md), before their release.
- **How it showed:** a delete with a permit that cascaded to 2,000 embedded rows took 2 s. With 4,000 it never committed.
- **Cause:** `reject_unseen_edits` summarized a key's writes once for each of the commit's outbox rows, which all had one edit key.
- **Fix:** both comparisons take each key once, from `list_permitted_keys`.
- **Test:** `EditKeyIT.visitsWritesOfSharedKeyOncePerSnapshotAboveReadCommitted`.
