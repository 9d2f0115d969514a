# Common URL parameters stopped the cluster in a fault

- **Found by:** an independent test of the libraries' behavior.
- **Symptom:** `connectTimeout=10` or `targetServerType` prevented a failover, `socketTimeout=5` used up `max_connections`, and with `stringtype=unspecified` a paused origin kept the log's lock.
- **Cause:** the origin's settings were defaults, which the URL overrode.
- **Fix:** `JdbcUrl` passes on only the driver parameters of an allowlist. It ignores the others, so that an application's URL still works.
- **Test:** `ConnectionIT.ignoresParameterThatChangesHowStatementsRun`.
- **Cost:** none.
