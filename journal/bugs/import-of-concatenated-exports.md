# `import` misread concatenated exports

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A second header became a row, and later cells got the wrong names.
- **Cause:** Only an exact repetition of the header was recognized.
- **Fix:** `RepeatedHeaderCheck` skips a header that differs by a byte order mark or letter case, and refuses another order or other names. A header that shares only the key's name, has no byte order mark and follows a key without digits cannot be told from a row such as `id,Indonesian`.
- **Test:** `ImportCommandTest.namesTheLineOfAnError`, `readsTheSameRowsFromEachCsvVariant`.
- **Cost:** One comparison per cell.
