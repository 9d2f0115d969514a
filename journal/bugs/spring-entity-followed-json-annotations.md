# Jackson's annotations changed an entity's values

- **Found by:** a tester of contracts with outside libraries.
- **How it showed:** a read-only or ignored price became 0, a renamed field took another column, and `@JsonValue` selected another constant.
- **Cause:** Jackson's bean deserializer filled the entity, and those annotations describe the HTTP API.
- **Fix:** [an entity's own deserializer](../spring-entities.md) ignores them.
- **Test:** the class `JacksonAnnotations` in `test_spring_entities.py`.
- **Cost:** an association that the view lacks needs `@Nullable`; `@JsonIgnore` no longer suffices.
