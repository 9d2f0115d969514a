# A write kept its key's version after an unlocked write was folded

- **Found by:** a tester of the write path, twice. A review found the same in `fold_writes`.
- **How it showed:** two values had one version, so `IFVERSION` overwrote a write and a conditional HTTP read got 304. A write was open during a cleanup, and either a copy of the table had our trigger, or a view had just replaced a table of its name.
- **Cause:** folding ignores a key's rows below a visible number. That is right only among writes that held the key's lock. The copy's writes looked like such, and the cleanup folded a view's writes together with the table's.
- **Fix:** the trigger gives `is_view` to the writes of any table that does not have the installed name. Such rows never set `folded_number`, and count until they are deleted. The index `outbox_keys` sorts them last, so a read still scans one range.
- **Rejected:** skipping only the keys whose deleted rows have `is_view`. A copy's write that commits late would count until the next cleanup, which would then lower the version. Ignoring a copy's writes is unsound, since a table with another name can be the original. Invalidating the prefix would let a clone empty the cache.
- **Tests:** `WriteNumberIT.raisesVersionForOpenWriteWhileCopyOfTableIsWritten`, `keepsVersionWhenWriteOfCopyCommitsLate` and `raisesVersionForOpenWriteOfViewThatReplacedTable`.
