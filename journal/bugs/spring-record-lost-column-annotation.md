# A record or an entity's subclass ignored `@Column`

- **Found by:** a reviewer of the Spring starter.
- **How it showed:** `@Column(name = "sale_price") long price` got the column `price` in a record, and in a plain subclass of the entity.
- **Cause:** only `EntityDeserializer` applied `@Column`, and only a class's own annotations selected it.
- **Fix:** a subclass is read through its entity's mapping, with all its checks, and its own fields are added. In other classes, `ColumnAliasIntrospector` applies `@Column`, and a mapping such as `@Convert` is refused.
- **Test:** `ColumnAnnotationTest`, `tests/test_spring_entities.py`.
- **Cost:** a subclass with Jackson's annotations on its own members, or with an `Optional` field, is refused.

A tester of the fix found five more cases, each now in `ColumnAnnotationTest`:

- A record's `@JsonProperty` overrode `@Column`, which the compiler does not copy to the constructor's parameter. The parameter now takes it from the field. A record that relied on `@JsonProperty` must drop its `@Column`.
- `setActive` took the column `active` although the field `isActive` had `@Column`. The setter now takes the field's annotation.
- `@Column` disabled `@JsonAlias`. Both apply now, and a value with both columns is refused.
- A subclass's setter was skipped. It is called if it takes its field's type, and refused otherwise.
- `@Lob` was refused on a `@JsonIgnore` property. Ignored properties are no longer checked, and `@Column` does not cancel `@JsonIgnore`. A filled `@Lob` stays refused, because a value does not tell a large object's OID from text.
