# Behind PgBouncer, a key got another table's row

- **Found by:** an independent test of the clients and connectors.
- **How it showed:** without `prepareThreshold=0` in the URL, `product:17674` returned an account's row, which stayed cached.
- **Cause:** each connection names its statements `S_1`, `S_2` and so on. On another server connection of the pool the name denoted another table's query, with the same parameters and columns. Any two statements without parameters, such as `COMMIT` and `ROLLBACK`, could be confused likewise.
- **Fix:** a new connection compares the process id that it was announced with `pg_backend_pid()`. If they differ it names no statements, unless the URL sets `prepareThreshold`. A read's text also names its own fingerprint, so it yields no row for another prefix.
- **Test:** `PoolerIT`.
- **Cost:** one query per new connection. Behind a pooler that does support prepared statements, each statement is planned again until the URL has `prepareThreshold=1`.
