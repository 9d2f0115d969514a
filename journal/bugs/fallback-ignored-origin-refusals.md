# The database fallback answered "no such row" where an origin refuses

- **Found by:** a tester of the connectors, and a tester of contracts with outside libraries.
- **How it showed:** with Spring's fallback, existing rows gave 404 after a key changed from `bigint` to `uuid`, and while a dump was being restored. Row-level security hid rows too, and a retyped reference column gave `null`.
- **Cause:** the cache's deliberate refusal starts the fallback, and `read_values` checked only for a standby.
- **Fix:** after it has locked the tables, it calls `require_readable_prefixes`. That refuses an unconfirmed promotion, a read-only database, an incomplete restore and each problem of `list_facts`. A missing trigger counts, because a parallel restore creates a table's triggers after its rows. It also refuses an isolation level above `read committed`.
- **Test:** the tests of `ReadValuesIT` whose names begin with `refuses`.
- **Cost:** a table whose trigger is disabled is no longer served by the fallback. Each call reads the catalog; see [the fallback](../application-fallback.md).
- **Not covered:** a server cannot see that another one was promoted, so [an origin tells it](spring-fallback-misses-lost-commits.md).
