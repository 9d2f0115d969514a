# `import` misread concatenated exports

- **Found by:** an independent test of the operator's tools.
- **Symptom:** A second header became a row, and later cells got the wrong names.
- **Cause:** Only an exact repetition of the header was recognized.
- **Fix:** `RepeatedHeaderCheck` skips a header that differs by a byte order mark or letter case, and refuses another order or other names. A header that shares only the key's name has the same bytes as a row such as `id,Indonesian`. It is refused too, unless most earlier cells of that column have the name's length, as language codes do.
- **Test:** `ImportCommandTest.namesTheLineOfAnError`, `readsTheSameRowsFromEachCsvVariant`. `test_second_header_among_short_keys_is_no_row` shows the remainder.
- **Cost:** One comparison per cell. A valid file with such a cell needs another name for its key column.
