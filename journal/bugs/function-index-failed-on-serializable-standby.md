# A standby refused reads of a table with a function index

- **Found by:** a tester of recent changes to the database adapter.
- **Symptom:** with `default_transaction_isolation = serializable` and an index whose SQL function needs the role's `search_path`, the primary served all of the table's misses.
- **Cause:** such a read selected `load_indexes()`, which returns `void`. The JDBC driver looked that type up in `pg_type` after the `COMMIT`, at the default level, which a standby refuses.
- **Fix:** the read calls the function in `FROM` and selects no column.
- **Test:** `SerializableStandbyIT`.
