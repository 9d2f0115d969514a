# A subclass's `@Transient` helper field made Spring refuse the class

- **Found by:** a tester of the web packages.
- **Symptom:** An entity's plain subclass with a `@Transient` field was refused if that field was an `Optional` or had `@JsonIgnore`, although the value had no such column.
- **Cause:** The checks of added fields also applied to transient fields that are never filled.
- **Fix:** A transient field with `@JsonIgnore` is skipped. A transient `Optional` is refused only if the value has its column.
- **Test:** The `Transient` classes of `AccessorFixtures`.
