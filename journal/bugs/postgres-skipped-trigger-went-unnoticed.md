# Writes that skipped the trigger went unnoticed

- **Found by:** reading the fingerprint. Each case has a test.
- **Causes:**
  1. A rewritten `pg_class` row counted only if a hash of its other columns was unchanged, so a `GRANT` hid an update of `relhastriggers`.
  2. The check of our own schema ignored rules, `BEFORE` triggers, inheritance, unique indexes and columns, each of which can discard or change a record.
  3. A writer that had skipped the trigger was tracked by its virtual transaction id. A prepared transaction gets another one at a restart, so its commit invalidated nothing. Writers were not tracked at all while a trigger function was replaced.
- **Fix:** every new version of a table's `pg_class` row invalidates it, and the hash is gone. Foreign objects stop service until they are removed. A restart adopts the prepared writers, and a read is refused between a tracked writer's end and the round that records it.
- **Not a bug:** `session_replication_role` and `DISABLE TRIGGER` with two-phase commit. The trigger is `ENABLE ALWAYS`, and the DDL waits for prepared writers.
- **Rejected for case 1:** the number of row versions would tell an ordinary migration from one beside an update of the flag. `cmin` covers only the last transaction, pruning removes the chain, an old snapshot would hold back vacuum, and statistics arrive late. So nothing in the catalog can decide it.
- **Cost:** a first `GRANT`, a new check constraint or uncached column, and a change of owner or storage parameters now invalidate the table. [The operator can turn that off](../postgres-unseen-changes.md).
- **Tests:** `CatalogFactIT`, `OwnSchemaIT`, `PreparedTransactionIT`.
