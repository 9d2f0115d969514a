# A point-in-time restore blocked the application's writes, which nothing had announced

- **Found by:** a tester of failover.
- **How it showed:** after a plain `install` without standbys and a later restore, each write to a cached table waited 10 s and failed. Only that error named the remedy.
- **Cause:** without a choice, the failover mode acts as `manual`.
- **Fix:** the behaviour stays, because a restored copy may run beside the original, whose rows the cache then serves. `install` now says so whenever no mode is chosen, and so does the manual's first page on PostgreSQL.
- **Test:** `test_server_archive_runs_postgres_example_of_readme` checks the output.
