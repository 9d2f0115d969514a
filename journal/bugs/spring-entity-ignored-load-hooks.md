# An entity ignored Hibernate's load hooks

- **Found by:** a reviewer of the Spring starter.
- **How it showed:** an interceptor's `onLoad` did not run, so the entity differed from Hibernate's.
- **Cause:** the starter checked only annotations.
- **Fix:** `HibernateLoadHooks` refuses the interceptors, listeners and mapping files that act on a load.
- **Test:** `tests/test_spring_entities.py`, with Hibernate 6 and 7.
- **Cost:** an application with a loading interceptor or listener can read no entity, since nothing shows which ones it changes.
