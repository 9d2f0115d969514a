# An entity differed from Hibernate's for some column types and load hooks

- **Found by:** a reviewer of the Spring starter.
- **How it showed:** a `String` on a timestamp, interval or JSON column had the JSON spelling. A nullable `JsonNode` was `null` where Hibernate has a `NullNode`. An interceptor's `onLoad` did not run.
- **Cause:** a value has no column types, and the starter checked only annotations.
- **Fix:** `ColumnCatalog` reads the table's types and constraints. Such a `String` is refused, and so is a null `JsonNode` whose column allows both kinds of null. `HibernateLoadHooks` refuses the interceptors, listeners and mapping files that act on a load.
- **Test:** `tests/test_spring_entities.py`, with Hibernate 6 and 7.
- **Cost:** one query for each table and process. An application with a loading interceptor or listener can read no entity, since nothing shows which ones it changes. A `JsonNode` on a nullable column needs a constraint.
