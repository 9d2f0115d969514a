# A tenant's database counted as a replica

- **Found by:** a tester of the connectors.
- **Symptom:** With a router that routes only reads, a view returned the default database's row.
- **Cause:** An alias counted as a replica if writes went to `DATABASE`, which is also Django's answer when no router has one.
- **Fix:** A router must name `DATABASE` itself. A replica's router has to, because Django otherwise saves an instance to the replica. The configured `search_path` must be equal too. A test mirror, or an alias with the same connection settings, always counts.
- **Test:** `test_refuses_router_to_other_database`, `test_accepts_router_to_replica`.
- **Rejected:** Comparing `NAME` refuses a replica behind PgBouncer, and accepts a tenant's own server. Asking the servers makes a hit need a connection. So a tenant's database still passes if a router sends its writes to `DATABASE`.
