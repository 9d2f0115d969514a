# An embed showed the rows of another parent

- **Found by:** a tester of listings.
- **Symptom:** With a `key` that reorders a composite primary key, a lamp had the price of a sofa.
- **Cause:** A view paired `on` with its key, and a listing with the primary key.
- **Fix:** `ColumnPairs` pairs them for every kind of view, and the definition stores the result. Always taking the primary key's order would have broken, silently, the views whose `on` follows their key and which were right. So equal names or the types decide, and otherwise `install` asks for an object. Any `install` or `uninstall` pairs the embeds of older formats again.
- **Test:** `ViewEvaluationIT.embedsOwnRowsWhenKeyReordersPrimaryKey`, `refusesEmbedWhosePairsAreUnclear`; `ViewUpgradeIT`.
- **Cost:** An upgrade refuses an installed embed whose order is unclear, and changes nothing. It succeeds with a views file that has the object, or after `uninstall`.
