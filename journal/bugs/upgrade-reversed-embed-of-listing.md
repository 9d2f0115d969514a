# The new pairing of embeds reversed one in a listing that had been right

- **Found by:** a tester of the fixes to views and listings.
- **How it showed:** a listing's `key` reordered the primary key, and its embed's `on` had the key's names because it meant the opposite pair. After the upgrade it showed a row that it had not shown before, with no warning.
- **Cause:** equal names chose the key's order for every view, but listings had always used the primary key's.
- **Fix:** for a listing, such an array is refused, and `install` asks for the object.
- **Test:** `ViewEvaluationIT.pairsEmbedByNamesOfReorderedKeyOnlyOutsideListing`, which takes over that case from `embedsOwnRowsWhenKeyReordersPrimaryKey`.
