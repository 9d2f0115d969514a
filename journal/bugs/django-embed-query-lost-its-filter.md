# `images.first()` returned a row that the embed hides

- **Found by:** a tester of the connectors.
- **How it showed:** on a cached product, `first()`, `order_by()` and `filter()` ignored the `where` and `order_by` of the `Embed`.
- **Cause:** the rows were stored in the manager's plain query.
- **Fix:** they are stored in the embed's own query, as `Prefetch` does.
- **Test:** `test_queries_that_derive_from_an_embed`.
