# A restore in one transaction deadlocks with a round (open)

- **Found by:** an independent test of the failover fixes.
- **Symptom:** PostgreSQL aborted 6 of 150 runs of `pg_restore --clean --single-transaction` under running origins. Each rolled back, and a repetition worked.
- **Cause:** The restore and the origins' statements lock fencecache's tables in different orders. The origins' `lock_timeout` equals the default `deadlock_timeout`, so the restore can be the victim.
- **Fix:** None was tried. A shorter `lock_timeout` should make the origins yield first, but a round that fails makes its origin unavailable, and that cost is unmeasured.
- **Test:** `test_restore_in_one_transaction_has_no_deadlock`, as an expected failure that depends on a race.
