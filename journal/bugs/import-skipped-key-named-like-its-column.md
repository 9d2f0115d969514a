# `import` skipped the key `id` in a file of one column

- **Found by:** an independent test of the operator's tools.
- **How it showed:** the lines `id`, `a`, `id`, `b` imported two rows and reported success.
- **Cause:** a line that equals the header was always skipped. With one column, a key has the same bytes.
- **Fix:** such a line is refused, unless it has a byte order mark or follows only keys with digits.
- **Test:** `ImportCommandTest.namesTheLineOfAnError`, `skipsUnambiguousRepeatedHeaderOfOneColumn`.
- **Cost:** concatenated one-column exports of text keys need their repeated headers deleted. After only keys with digits, a key named like its column is still taken for a header.
