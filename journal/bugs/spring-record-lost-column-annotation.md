# A record or an entity's subclass ignored `@Column`

- **Found by:** a reviewer of the Spring starter.
- **How it showed:** `@Column(name = "sale_price") long price` got the column `price` in a record, and in a plain subclass of the entity.
- **Cause:** only `EntityDeserializer` applied `@Column`, and only a class's own annotations selected it.
- **Fix:** a subclass is read through its entity's mapping, with all its checks, and its own fields are added. In other classes, `ColumnAliasIntrospector` applies `@Column`, and a mapping such as `@Convert` is refused.
- **Test:** `ColumnAnnotationTest`, `tests/test_spring_entities.py`.
- **Cost:** a subclass with Jackson's annotations on its own members, or with an `Optional` field, is refused.
