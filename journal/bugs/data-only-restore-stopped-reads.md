# A data-only restore stopped all reads for good

- **Found by:** a tester of the operator's tools.
- **How it showed:** after `pg_restore --data-only` of a busier server's dump, every read failed, also after `install` and a restart.
- **Cause:** the restore added a second row to `crash_marker`, on which `get_idle_state` failed. It raised the sequence, so nothing started a new history, although other tables had got foreign rows too.
- **Fix:** a unique index allows one row. Another program's insert into `batch` or `request` starts a new history. One into `write_summary` is refused, because its numbers would hide later writes until the restore sets the sequence. A copy that has had no round yet accepts all rows. The upgrade deletes a second marker, and then starts a new history.
- **Limit:** an insert into the outbox alone is still not noticed, since a trigger for it would slow every write. Such rows can raise a version, but hide no write once the sequence has passed them.
- **Test:** `DataOnlyRestoreIT`.
- **Cost:** one trigger call per batch and per commit.
