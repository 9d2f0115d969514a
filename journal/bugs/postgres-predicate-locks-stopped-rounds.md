# Beside a long serializable transaction, any migration stopped all reads

- **Found by:** a tester of the PostgreSQL write path.
- **How it showed:** after a `GRANT`, every round failed after 1 s until a `SERIALIZABLE` transaction in another database ended.
- **Cause:** `await_catalog_invalidations` waited for every relation lock without a process, other than three modes. PostgreSQL lists no process for the predicate locks of summarized or formerly prepared transactions.
- **Fix:** it reads `list_locks`, which has neither predicate locks nor other databases' locks.
- **Test:** `CatalogFactIT.recordsMigrationBesidePredicateLocksWithoutProcess`. One committed prepared transaction replaces the thousands that summarization needs.
