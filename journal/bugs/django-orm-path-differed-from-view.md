# Django's ORM path showed a hidden row and missed a visible one

- **Found by:** a second tester of the connectors.
- **How it showed:** without the cache, `where = {"pk__in": [1]}` was ignored, and the `citext` key `acme` missed the row `Acme`. With the cache, a date compared with `NOW` changed at midnight UTC, and not in the connection's zone.
- **Cause:** the key's lookup replaced a filter of the same name in one dictionary. Rows were matched to keys by Python's equality. A listing's day is in UTC.
- **Fix:** the conditions are a list, rows are matched by the key's spelling, and that comparison is refused outside UTC. The ORM now serves only `URL = None`.
- **Test:** `test_orm_equivalence.py::test_keys`, `test_refuses_date_comparison_with_now_outside_utc`.
