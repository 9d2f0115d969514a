# An enum with `@EnumeratedValue` got another constant

- **Found by:** a tester of contracts with outside libraries.
- **How it showed:** on Spring Boot 4, the stored code 1 was read as the constant with ordinal 1.
- **Cause:** the annotation is new in JPA 3.2, and so was not on the deny list.
- **Fix:** the [allow list](../spring-entities.md) also covers an enum's fields, so the read is refused.
- **Test:** the class `CodedEnum` in `test_spring_entities.py`.
