# An update that negated a number released no unique key

- **Found by:** a tester of the unique keys.
- **How it showed:** after `SET v = -v` in a partial index, a late write's trigger inserted the old value again.
- **Cause:** equal hashes counted as an unchanged index entry, and the hash of a `numeric` ignores its sign.
- **Fix:** the evaluated keys must be equal too.
- **Test:** `UniqueKeyIT.releasesKeyWhoseNewValueHasSameHash`.
