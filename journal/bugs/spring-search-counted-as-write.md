# A read-only Spring search set a writer's cookies

- **Found by:** a tester of the Spring starter.
- **Symptom:** A query with `like (`, or a function such as `round`, made the visitor's requests probe for 30 s.
- **Cause:** Few names before a parenthesis were known not to write.
- **Fix:** `FunctionCalls` knows SQL's keywords and PostgreSQL's common functions. A name with a schema or quotes is never one of them.
- **Test:** `RecordingConnectionTest`.
