# The template truncated text and left a flag false

- **Found by:** an independent test of the Spring Boot starter.
- **Symptom:** The raw value `12 Monkeys` was read as `12`, and `null and void` as no row. The column `is_active` did not reach a field `isActive` whose setter is `setActive`.
- **Cause:** Jackson reads one value and ignores the rest. It names that property `active`.
- **Fix:** Text after the value is a type mismatch. Such a setter has its field's name as an alias, beside its own: with only the field's, `inStock` no longer reached `setInStock`.
- **Test:** `RowDecoderTest`.
- **Cost:** None.
