# A `JSONField`'s decoder got rounded numbers

- **Found by:** a tester who followed the manual as a newcomer.
- **How it showed:** `19.90` became `19.9`, and 18 digits became 17.
- **Cause:** the parsed value was serialized again through `float`.
- **Fix:** `format_jsonb` writes each number's own digits. The other converters now refuse a value of another type, as after a migration, where `int` truncated it. A timestamp gets the connection's zone.
- **Test:** `test_orm_equivalence.py`, `test_refuses_value_of_retyped_column`.
