# A commit of one key changed several rows

- **Found by:** an independent test of PostgreSQL migrations.
- **How it showed:** After the primary key gained a column, a commit overwrote or deleted every row with the old key.
- **Cause:** No statement counted its rows.
- **Fix:** A commit aborts if a key matches two rows. Writes share a statement only while the primary key lies within the key's columns.
- **Test:** `CommitIT.changesNothingIfKeyNamesSeveralRows`.
- **Cost:** See [the measurement](postgres-commits-shared-transaction.md).
