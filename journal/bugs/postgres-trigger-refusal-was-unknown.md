# A trigger's refusal had an unknown outcome, and rules failed valid commits

- **Found by:** an independent test of commits on PostgreSQL.
- **How it showed:** `RAISE` with its own SQLSTATE gave `INDETERMINATE` on every repeat. Commits failed under a `DO ALSO` rule or `suppress_redundant_updates_trigger`.
- **Cause:** Only listed SQLSTATEs counted as rollbacks. The statements used forms that rules forbid, and took an update of no row for an absent row.
- **Fix:** The connection's transaction state shows a rollback. A row lock decides between `INSERT` and `UPDATE`, in forms that rules allow. A write that a trigger or rule discards is rejected, unless the row already has its values.
- **Test:** `UserTriggerIT.rejectsCommitThatTriggerRefusesWithOwnSqlState`, `appliesInsertRule`, `acknowledgesSuppressedUpdateOfRowThatHasItsValues` and `rejectsWriteThatTriggerDiscards`.
- **Cost:** See [the measurement](postgres-commits-shared-transaction.md).
