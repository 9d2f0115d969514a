# A query that was derived from a Django embed counted each row separately

- **Found by:** a reviewer of the client packages.
- **Symptom:** With the ratings 5, 5, 5 and 4, `product.reviews.values_list("rating").annotate(Count("id"))` counted one 5, and `distinct()` returned duplicates. A filter on an alias of the default manager raised `FieldError`. No release had this bug with a cache.
- **Cause:** The embed's query bypassed the manager and was ordered by the primary key. Django adds such columns to `GROUP BY` and `DISTINCT`.
- **Fix:** The query is the related manager's, with the embed's `where`. A declared `order_by` sorts only by selected columns once `values()` merges rows. Dropping just the primary key would have let `first()` differ from `all()[0]`, and still split the groups by the declared columns.
- **Test:** `test_aggregates_embed_like_its_related_manager`, for each source of values.
- **Cost:** Each parent calls the default manager's `get_queryset` again. On a busy machine, decoding a parent took 18 to 27 µs before and 21 to 36 µs after. With a manager that adds an alias, it took 15 to 25 µs before and 76 to 121 µs after. Calling `filter` and `order_by` for each parent took 330 to 470 µs, so the conditions are deferred.
