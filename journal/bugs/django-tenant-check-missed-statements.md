# A Django view still showed one tenant another's rows

- **Found by:** a reviewer of the client packages.
- **Symptom:** The ORM read the tenant's table and the view the shared one after `SET ROLE`, after `set_config` with parameters, and after a `SET search_path` behind a comment or another statement. A default manager's `using` was ignored too.
- **Cause:** Only the start of a statement was compared, and only a manager's filters.
- **Fix:** The whole statement is searched, also for a change of role. The manager's database must be the view's or its test mirror. A table whose name is unique in the database needs no lookup in the schema `fencecache`, so a role without grants keeps working.
- **Test:** `test_tenancy.py`.
- **Cost:** Searching a statement of 365 characters takes about 2 µs, against 0.4 to 0.9 µs.
