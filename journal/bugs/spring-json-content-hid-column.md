# Keys inside a `jsonb` value made another column null

- **Found by:** an independent test of the clients.
- **How it showed:** the column `line_1` left `line1` null if any other object in the value had both spellings.
- **Cause:** [shadowed aliases](spring-alias-replaced-column.md) were disabled for the whole value.
- **Fix:** in such a value, each bean's object has the alias renamed to its column unless it has that column too. Maps keep their keys.
- **Test:** `StarterIT.decodesAliasThatIsShadowedOnlyInAnotherObject`.
- **Cost:** those objects are buffered. Other values are decoded as before.
