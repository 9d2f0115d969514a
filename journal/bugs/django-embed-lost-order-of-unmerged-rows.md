# A query that was derived from a Django embed lost its order

- **Found by:** a tester of the packages.
- **How it showed:** after `annotate(Count(...)).values(...)` or `values().distinct()`, the rows ignored the embed's `order_by`, and `first()` returned another row.
- **Cause:** the order was dropped whenever `values()` had `GROUP BY` or `DISTINCT`, [so that it splits no group](django-embed-split-groups.md). With the primary key among those columns, it cannot split one.
- **Fix:** the order is dropped only if they lack the primary key.
- **Test:** `test_keeps_order_of_embed_if_groups_have_primary_key`.
- **Siblings:** `values_list("name").distinct("rank")` raised `ProgrammingError`, because `DISTINCT ON` requires the order that was dropped. `values("name", key=F("pk"))` lost the order, because the check missed an alias of the primary key. Both keep the order now. Test: `test_keeps_order_of_embed_with_distinct_on_or_key_alias`.
- **Not changed:** `values("name").distinct()` is not sorted by an unselected column. The ORM sorts by it, but then returns a name once for each of that column's values.
