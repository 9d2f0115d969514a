# A Spring entity had `0.0` for a float's `-0`

- **Found by:** the comparison of entities with Hibernate's.
- **How it showed:** a `Float` or `Double` field lost the sign, also in an array or an association.
- **Cause:** PostgreSQL writes the value as `-0`, which is an integer token. Jackson's `TokenBuffer` stores the number of such a token, and not its text.
- **Fix:** `ColumnBuffer` keeps the text of a zero.
- **Test:** row 4 and review 2 in `tests/test_spring_entities.py`.
- **Cost:** one comparison for each integer of an entity; not measured. A record is decoded by Jackson as before.
