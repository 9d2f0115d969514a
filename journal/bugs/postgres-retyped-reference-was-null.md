# A reference was null after its column was retyped

- **Found by:** an independent test of PostgreSQL migrations.
- **How it showed:** after `varchar(3)` became `char(3)`, the reference's key was padded and named no row.
- **Cause:** the fingerprint checked the types of a view's own key columns only.
- **Fix:** it checks the columns of references likewise, so the view is refused until they have a key's type again. It also refuses a cached table whose key columns have lost their unique index.
- **Test:** `ConcurrentMigrationIT.refusesKeyWhileDefinitionDoesNotFitTable`.
- **Cost:** one catalog lookup per fingerprint of a cached table.
