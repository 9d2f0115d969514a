# The data source proxy broke scoped beans and Druid

- **Found by:** an independent test of the clients.
- **How it showed:** a request-scoped data source stopped the start-up, and `DruidDataSource.getConnection()` threw `ClassCastException`.
- **Cause:** the starter resolved a scoped proxy's target at start-up, and returned a JDK proxy where a class was declared.
- **Fix:** only the targets of a scoped proxy are wrapped. A method that declares a connection class returns the pool's own connection, and its request counts as writing. Calls through `DataSource` are recorded as before.
- **Test:** `StarterIT.recordsWriteThroughRequestScopedDataSource` and `countsRequestAsWritingOnlyIfItsConnectionCannotHaveProxy`.
- **Cost:** that user's reads probe the primary for 30 s. Outside a request, a write on such a connection needs `recordDatabaseCommit()`.
