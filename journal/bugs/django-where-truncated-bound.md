# `where` truncated a fractional bound

- **Found by:** a tester of the connectors.
- **How it showed:** `score__gte: 3.5` included 3. `None` on a `JSONField` selected SQL NULL, where the ORM selects JSON null.
- **Cause:** the package prepared constants with the field, and the ORM prepares them with the lookup.
- **Fix:** the constants are the parameters of the ORM's own lookup. Comparisons of JSON, expressions, repeated operators and an order by a relation that has its own ordering are refused.
- **Test:** `test_orm_equivalence.py::test_filters`, `test_names_invalid_field`.
- **Cost:** a declaration with `order_by = ["seller"]` must name `seller_id` if `Seller` has an ordering.
