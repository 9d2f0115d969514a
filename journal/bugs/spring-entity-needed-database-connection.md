# An entity's first read needed a database connection

- **Found by:** a tester of the packages. No release had this bug.
- **How it showed:** while the application's pool was exhausted, a cache hit waited 30 s and got 503. With Hibernate's multi-tenancy, each request without a tenant got 503. An optional `JsonNode` that was SQL's `NULL` gave 500.
- **Cause:** the starter queried the table's column types and constraints, and refused a null that they left ambiguous.
- **Fix:** the query and that refusal are removed.
- **Test:** `test_first_read_of_entity_needs_no_database_connection`, and the field `EdgeValues.sqlNull`.
- **Cost:** the differences that [only column types show](../spring-entities.md#column-types) remain.
