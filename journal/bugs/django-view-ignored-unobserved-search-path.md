# Open: a Django view ignores a `search_path` that no cursor has set

- **Found by:** a tester of the connectors.
- **How it shows:** the ORM reads a tenant's table, and the view returns another schema's rows. The path comes from the role's default, the driver's connection or an SQL function.
- **Cause:** the path is checked only after a statement of Django's cursors that names it. Only a query shows any other change.
- **Test:** the expected failure of `test_django_limits.py`.

## The option that failed

Each process checked each view at its first read, on a new connection. If two schemas had one of its tables, each read also checked the thread's open connection. A tester of the packages found these regressions, so both checks were removed:

- While PostgreSQL had no free connection, a new worker answered each cache hit with 503, and tried another connection for each.
- Workers whose transactions held all of PgBouncer's connections waited for another one.
- A first read after the main thread had returned raised `RuntimeError`, because an executor accepts no task then.
- An unrelated table of the same name, as in an audit schema, cost two queries per hit, and failed for a role without grants.

A hit must not need a database connection. `test_django_hits.py` checks that.
