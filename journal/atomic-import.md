# Atomic imports, and the rule for CSV headers

## Partial imports

`import` validated a file in transactions that it rolled back, and then committed batches through the cluster. A refusal that depended on rows of two validation transactions left the file partly imported: `tests/test_import.py` showed it with an exclusion constraint and 4,001 rows.

| Option | Result |
|---|---|
| Check more kinds of constraints across validation transactions, as `UniqueIndexCheck` (204 lines) did for unique indexes | Cannot cover triggers, concurrent writes or an interruption |
| One commit through the cluster | Limited to 10,000 rows and 16 MiB |
| Commit the validating transaction (chosen) | Atomic at any size, and each row is written once. Row locks last until the commit, and a trigger's advisory locks can fill the lock table; `--batch-size` trades atomicity for both |

The built-in store has no transaction beyond the API's limits. It refuses no validated row, so a larger file is still committed in batches by default: requiring `--batch-size` would break working scripts without offering them an atomic import.

## Headers

Whether `id,script` among language codes is a header or a row cannot be decided from its bytes. Guesses (digits in keys, numbers in cells, shared names, cell lengths) still misread it. Now every later line with the key column's name is a header unless `--single-header` says otherwise. A second header that lacks that name and a byte order mark remains indistinguishable from a row.
