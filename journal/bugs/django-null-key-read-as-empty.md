# `get(parent=None)` returned an empty list

- **Found by:** a tester who followed the manual as a newcomer.
- **How it showed:** a menu had no top-level categories, where the ORM returns the rows with NULL.
- **Cause:** `None` counted as a value that no row can have.
- **Fix:** for a nullable field it raises `ValueError`, which names the `where` that selects those rows.
- **Test:** `test_refuses_argument_that_no_key_expresses`.
