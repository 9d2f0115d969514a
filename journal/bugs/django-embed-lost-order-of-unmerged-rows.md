# A query that was derived from a Django embed lost its order

- **Found by:** a tester of the packages.
- **How it showed:** after `annotate(Count(...)).values(...)` or `values().distinct()`, the rows ignored the embed's `order_by`, and `first()` returned another row.
- **Cause:** the order was dropped whenever `values()` had `GROUP BY` or `DISTINCT`, [so that it splits no group](django-embed-split-groups.md). With the primary key among those columns, it cannot split one.
- **Fix:** the order is dropped only if they lack the primary key.
- **Test:** `test_keeps_order_of_embed_if_groups_have_primary_key`.
- **Not changed:** `values("name").distinct()` is not sorted by an unselected column. The ORM sorts by it, but then returns a name once for each of that column's values.
