# A Django view ignored a `search_path` that no cursor had set

- **Found by:** a tester of the connectors.
- **How it showed:** the ORM read a tenant's table, and the view returned another schema's rows. The path came from the role's default, the driver's connection or an SQL function.
- **Cause:** the path was checked only after a statement of Django's cursors that names it.
- **Fix:** each process checks each view at its first read. A path can select another table only if two schemas have the table's name. For such a view, every read checks an open connection. A closed one will start with the default path, which is checked once. On PostgreSQL 18, a path that the server newly reports is checked too.
- **Sibling:** a manager's query class could add a filter in `get_compiler`. The check now reads the compiler's query.
- **Test:** `test_tenancy.py` and `test_django_limits.py`.
- **Cost:** a process's first read of a view needs the database. With ambiguous names, a read beside an open connection makes two catalog queries.
- **Not covered:** a second schema that appears after a process's check, if only the driver or a function selects it, and a role's default that changes after it. Closing those takes a query for every read of every application. A periodic query would block cached reads on a connection to a lost primary.
