# A subclass's `@Transient` field for an embed was empty

- **Found by:** a tester of the connectors.
- **Symptom:** The field stayed `null`, or kept its initial list, although the value had the embed.
- **Cause:** The fields of an entity's plain subclass were selected by Hibernate's rule, although Hibernate does not map that class.
- **Fix:** Such a field is filled if the value has it, and otherwise keeps its initial value. So is a `transient` field with a setter.
- **Test:** `ColumnAnnotationTest.fillsTransientFieldOfSubclassOnlyIfValueHasIt`.
