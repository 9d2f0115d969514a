# With quote_all_identifiers, each write invalidated its table

- **Found by:** a tester of the PostgreSQL write path.
- **How it showed:** after one `UPDATE` in such a session, other rows had new versions and their permits had expired.
- **Cause:** `list_foreign_objects` matched the printed name of an index with an unquoted pattern, so our own indexes counted as another program's. The trigger runs it with the writer's settings.
- **Fix:** it compares `relname`. The other printed names are computed only in our own transactions, which turn the setting off.
- **Test:** `CatalogFactIT.invalidatesOnlyWrittenKeyOfSessionThatQuotesIdentifiers`.
