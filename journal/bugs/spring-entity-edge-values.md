# Four values of an entity differed from Hibernate's

- **Found by:** a reviewer of the Spring starter.
- **How it showed:** a `timestamptz` of the year 1 was two days off, and a `String` on `jsonb` lacked its quotes. An enum in a `char(8)` was refused, and a `JsonNode` of JSON's `null` was Java's `null`.
- **Cause:** JDBC reads early dates in the Julian calendar, and Hibernate trims an enum's name. A value has no column types, and spells SQL's `NULL` like JSON's `null`.
- **Fix:** the early date is refused, and the name is trimmed. The other two use `@Column`: `columnDefinition` refuses the `String`, and `nullable = false` gives a `NullNode`. Without those, both remain.
- **Test:** `tests/test_spring_entities.py`, where the remaining cases are expected to fail.
