# A GRANT on many empty tables stopped the cache for all other tables

- **Found by:** a tester of the core.
- **How it showed:** after a `GRANT` on 100 empty tables beside a million cached rows, both cache nodes fell 23 s behind, and over a third of the reads failed.
- **Cause:** each prefix's record made its slot visit every entry, under the exclusive lock. The cost was the number of prefixes times the number of entries.
- **Fix:** a record only adds its prefix to a trie and marks its slot. Lookups in a marked slot hide the entries that the trie covers. One sweep per slot then frees them for all prefixes together, about 4,000 entries every 5 ms, and unmarks the slot.
- **Rejected:** a count of entries per prefix helps only empty tables. Keeping a position per prefix with no sweep would make every later hit match prefixes, and the hidden entries would keep the store full, so that it stored no second copies.
- **Test:** `EntryStoreTest.hidesPrefixesAtOnceAndFreesThemInBoundedTurns`, `keepsEntryThatIsStoredAfterItsPrefixOrItsRewind` and `CacheFreshnessTest.servesNoEntryOfPrefixUntilSweepFreesIt`.
- **Cost:** a hit tests one bit. A rewind after lost commits finishes the sweep first, and visits every entry anyway.
