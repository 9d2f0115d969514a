# A GRANT on a thousand tables stopped the reads of all others

- **Found by:** a tester of limits.
- **How it showed:** after a `GRANT` on 1,000 empty cached tables, every read of another table failed from second 5 to 11 on a busy machine. With 4,000 tables that lasted until second 38.
- **Cause:** one round took 6 ms per table. The origin's event loop then added 4,096 records per table, and the stream had to carry them all.
- **Fix:** [the round takes a third of that](../postgres-event-isolation.md). Above 32 prefixes, `merge_prefixes` replaces them by the shortest prefixes that cover no unchanged table. If over 256 remain, it shortens them further. The batch stores the result, so every origin numbers the same records. No read failed with 1,000 tables (one run).
- **Tests:** `ManyTablesIT`.
- **Cost:** the log and `postgres_table_invalidations_total` name the merged prefixes. Beyond 256, unchanged tables lose their cached values too.
- **Open:** the round is still linear in the changed tables. With 3,000 it took 5.3 s on the same busy machine, and `DB.SYNC` failed meanwhile. `test_many_tables.py` has the expected failure.

| Option that was not built | Why |
|---|---|
| One prefix for everything | It would empty the cache of the tables that did not change. |
| Invalidating by digest, and comparing facts in later rounds | `install` deletes every digest, so it would invalidate all tables. |
| Storing the digests in later rounds | Each of those would compute the facts of all remaining tables again. |
| Deferring the tables beyond a budget, once their facts differ | It would shorten the longest round to about a fifth, but invalidate tables whose change is harmless, and each table twice. It is the next step if users have thousands of tables. |
