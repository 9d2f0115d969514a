# The template returned entities that Hibernate would not

- **Found by:** a tester of contracts with outside libraries, and a tester of the connectors.
- **How it showed:** a soft-deleted row was returned, a subclass's row got its parent's class, and `@PostLoad` and setters were skipped. `@Nullable imageURL` stayed null. Secondary tables, inherited overrides and similar column names gave another column's value.
- **Cause:** a deny list of annotations, searched only on the field and the leaf class, and Jackson's column names in place of Hibernate's.
- **Fix:** [allow lists and Hibernate's metamodel](../spring-entities.md). Property access calls the setters.
- **Test:** `test_spring_entities.py` and `RowDecoderTest`.
- **Cost:** mappings outside the lists are refused also for rows that they would not change.
