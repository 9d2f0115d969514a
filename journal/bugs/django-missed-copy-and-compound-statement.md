# Django did not observe `COPY`, or an `UPDATE` after `SET`

- **Found by:** a tester of the client packages.
- **Symptom:** Nearly every read after either had the old row.
- **Cause:** Django's execute wrappers see neither `copy` nor `callproc`, and only a text's first statement was classified.
- **Fix:** `statements.py` observes every method of a cursor that can write. A text of several statements counts as a write.
- **Test:** `test_observes_write` and `test_observes_copy`.
