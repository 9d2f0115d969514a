# `@Column` was ignored beside a named setter, a creator or a builder

- **Found by:** a tester of the connectors.
- **Symptom:** A field with `@Column(name = "sale_price")` got the column `price`. Through a builder, `@Convert` was ignored too. Some placements failed with Jackson's error about conflicting names.
- **Cause:** JPA's annotations were read from one member at a time, and never from the class that a builder builds.
- **Fix:** `LogicalProperty` groups a field with its accessors and parameters, and its `@Column` names all of them. `JpaPropertyVerifier` then compares the properties that Jackson has collected with the annotations, and refuses a difference. So a placement that the renaming misses fails the read, and cannot return another column.
- **Test:** `ColumnAnnotationTest`.
- **Cost:** Both run once for each class and mapper. A builder's method must repeat the name of a renamed column.
