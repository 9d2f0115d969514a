# A Django view went backward once its transaction had written

- **Found by:** a tester of earlier leads.
- **How it showed:** at `repeatable read`, a transaction read a new title from the cache, wrote another table, and then read the title of 6 s earlier. At `read committed`, a row and its embeds came from different snapshots.
- **Cause:** such a transaction read views through the ORM, in whatever snapshot it had, with one query per embed.
- **Fix:** it calls `read_values` under a savepoint. Above `read committed` it reads the cache, unless `pg_locks` shows that it has written one of the view's tables. No answer is then both fresh and includes the write, so the read raises `RejectedError`.
- **Test:** `test_never_returns_old_snapshot_of_writing_transaction` and `test_reads_rewritten_table_and_its_parent_in_one_snapshot`.
- **Cost:** that refusal, and a limit of 3 s for such a read. The role needs the fallback's grants.
