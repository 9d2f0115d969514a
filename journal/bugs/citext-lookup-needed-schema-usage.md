# The indexed lookup of a citext key failed without access to the extension's schema

- **Found by:** a tester of the fixes to views and listings.
- **How it showed:** while a listing was behind, every read failed with "view was altered during the read".
- **Cause:** the new lookup names the extension's operator and type, which needs `USAGE` on their schema.
- **Fix:** without that privilege, the join compares the key as text, as it did before.
- **Test:** `ViewEvaluationIT.joinsListByCitextKeyWithoutAccessToItsSchema`.
