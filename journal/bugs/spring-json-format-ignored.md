# The starter ignored `@JsonFormat` on dates

- **Found by:** an independent test of the Spring starter's fixes. No release has the bug.
- **How it showed:** a `pattern` gave a type mismatch, and a `timezone` gave a time that was nine hours wrong.
- **Cause:** `JdbcTimeModule` replaced Jackson's deserializers for every property and format.
- **Fix:** properties with a pattern or zone, and values in other formats, go to Jackson's deserializers.
- **Test:** `StarterIT.decodesJdbcTimesInJacksonFormats`.
- **Cost:** none.
