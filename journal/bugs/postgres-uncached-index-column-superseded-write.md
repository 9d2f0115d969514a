# A change to an uncached column of a partial index superseded a write

- **Found by:** a tester of [unique keys](../postgres-unique-keys.md), before their release.
- **How it showed:** SQL and a late write's trigger both changed a column of an index's predicate. The row stayed in the index, but the write was `SUPERSEDED`.
- **Cause:** every change to a column that the index reads recorded a released and a claimed key.
- **Fix:** neither is recorded if the whole index was evaluated and both rows have the same hash.
- **Test:** `UniqueKeyIT.recordsNoKeyForRowThatKeepsItsIndexEntry`.
- **Cost:** such an update runs one more generated query. It was not measured.
