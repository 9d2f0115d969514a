# Migrations broke assumptions that only install checked

- **Found by:** an independent test of the clients and connectors.
- **How it showed:** a value column that became `text` was served with its backslashes decoded; a `where` column that became `citext` omitted rows; after a primary key gained a column, a list changed its order without an invalidation.
- **Cause:** the fingerprint recorded that these columns had changed, but not that the definition no longer fitted them.
- **Fix:** it requires the types that `install` accepts for value and `where` columns, and a unique index that gives each key one row or a total order.
- **Test:** `ConcurrentMigrationIT.refusesKeyWhileDefinitionDoesNotFitTable`.
- **Cost:** one catalog lookup per source table and per such column in each fingerprint.
