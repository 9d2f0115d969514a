# With the starter, a rolled-back transaction kept its write

- **Found by:** an independent test of the Java client and the Spring starter.
- **How it showed:** an application had one pool under two bean names. A `JdbcTemplate` on the second wrote inside a `@Transactional` method that then failed, and PostgreSQL kept the write.
- **Cause:** Spring binds a transaction to the identity of its `DataSource`. The starter gave each bean its own proxy, so the second one ran in auto-commit mode.
- **Fix:** each proxy is an `InfrastructureProxy` of the pool, which Spring unwraps before it looks up a transaction. One proxy per pool would not have covered code that holds the pool itself. The first attempt failed because a Spring proxy returns itself wherever a method returns its target; the interface also has to be `RawTargetAccess`.
- **Test:** `StarterIT.bindsOneTransactionToAllReferencesToAPool`.
- **Cost:** none.
