# A view had two fields of one name

- **Found by:** a review of the views; an independent test reproduced it.
- **How it showed:** a view without `columns` gained a column with the name of one of its references or embeds.
- **Cause:** only `install` compared the field names.
- **Fix:** the fingerprint compares them, so the view is refused, with the column's name, until the table or the view changes.
- **Test:** `ConcurrentMigrationIT.refusesKeyWhileDefinitionDoesNotFitTable`.
- **Cost:** one comparison per column and fingerprint.
