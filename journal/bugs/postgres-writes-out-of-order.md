# The writes of a PostgreSQL commit ran out of order

- **Found by:** an independent test of the gateway and of commits on PostgreSQL.
- **How it showed:** Updates ran before inserts, in the planner's order, and row triggers fired after all rows. A pipeline left no default address, serial numbers were shuffled, and valid transactions violated a unique index or foreign key.
- **Cause:** Consecutive writes to one table shared a statement.
- **Fix:** Writes share a statement only if no trigger, rule, second unique index, sequence or foreign key among the written tables can tell. Otherwise each locks its row and runs as one `INSERT`, `UPDATE` or `DELETE`, so a statement trigger sees no empty `UPDATE` either.
- **Test:** `CommitDifferentialIT`, of whose 20 seeds 11 failed.
- **Cost:** See [the measurement](postgres-commits-shared-transaction.md).
