# Typed reads changed or dropped some columns

- **Found by:** an independent review of the Spring starter.
- **How it showed:** a `smallint` of 200 became the `byte` -56. The columns `address_line_1` and `"postCode"` left `addressLine1` and `postCode` null.
- **Cause:** Jackson accepts unsigned bytes, and derives one column name from each property.
- **Fix:** the parser refuses 128 to 255 as a `byte`, and both spellings are aliases of a property without an explicit name.
- **Test:** `StarterIT.refusesNumberBeyondRangeOfByte` and `decodesColumnsWithDigitsOrCapitals`.
- **Cost:** one delegating parser per value; not measured.
