# The template left every field of some classes null or 0

- **Found by:** a tester of the connectors.
- **How it showed:** a class with non-public fields came back empty once it had a method with a parameter, or a second constructor.
- **Cause:** Jackson saw no property in it, so no column was required.
- **Fix:** a read fails if the value has a column for a field that Jackson cannot set, or if the class has such fields and no property.
- **Test:** `RowDecoderTest.refusesClassWhoseFieldWouldMissItsColumn`.
- **Cost:** a computed field that has a column's name needs `@JsonIgnore`, `transient` or `final`.
