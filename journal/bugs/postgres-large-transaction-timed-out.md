# A transaction of 10,000 rows timed out on a table with a trigger

- **Found by:** an independent test of the PostgreSQL fixes.
- **Symptom:** with a trigger or `DEFAULT now()`, 10,000 writes were `INDETERMINATE` after 3 s. The release needed 1 s.
- **Cause:** since [writes keep their order](postgres-writes-out-of-order.md), PostgreSQL planned two statements for each.
- **Fix:** from 64 ordered writes, a generated `DO` block plans each distinct statement once. A transaction of over 1,000 rows joins no group. Sharing statements and undoing them after a wrong order was tried first, and helped only tables without triggers.
- **Test:** `CommitIT.plansStatementOfLargeOrderedTransactionOnce`; `CommitDifferentialIT` compares the block with plain SQL.
- **Cost:** in single runs on a loaded machine, 10,000 inserts take 0.9 to 1.1 s, as in the release, and deletes 1.3 s instead of 0.8 s.
