# A second spelling of a column replaced its value

- **Found by:** an independent test of the [column aliases](spring-column-mappings.md).
- **How it showed:** in a row with `line1` and `line_1`, the property `line1` got the value of `line_1`. A row with `list_price` and `"listPrice"` failed to decode. Both were right at 26d684c.
- **Cause:** Jackson gives an alias the priority of the property's own name.
- **Fix:** a first pass finds the aliases that share an object with their column, and the whole value is decoded without those aliases.
- **Test:** `StarterIT.prefersSnakeCaseColumnToItsAlias`.
- **Cost:** decoding a row of ten columns and 470 bytes takes 3 to 4 µs of CPU time instead of about 1 µs, on a loaded machine.
