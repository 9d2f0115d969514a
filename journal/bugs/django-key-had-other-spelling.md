# A Django key read as absent although the ORM finds its row

- **Found by:** a tester of the connectors. The differential test covers the siblings.
- **How it showed:** a `citext` key with a capital letter was absent. So were a padded `char(n)` and a field with its own `get_db_prep_value`. An instance of another model was taken for its id.
- **Cause:** the package spelled a key from `get_prep_value` alone, and a list turned an absent answer into `[]`.
- **Fix:** `KeyColumn` takes the ORM's own parameter and applies the column type's spelling. It asks the database for a lower case that depends on the locale. An absent list, another model's instance and a field with its own `exact` are errors.
- **Test:** `test_orm_equivalence.py::test_keys`, `test_refuses_absent_list`, `test_refuses_field_with_own_lookup`.
- **Cost:** one query per process for each `citext` key whose lower case depends on the locale.
