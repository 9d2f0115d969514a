# The starter returned the previous day for a `java.sql.Date`

- **Found by:** an independent test of the clients and connectors.
- **How it showed:** in America/New_York, JDBC gave 2026-03-01 and the template 2026-02-28.
- **Cause:** Jackson reads text without an offset as UTC, while the JDBC types mean the JVM's zone.
- **Fix:** `JdbcTimeModule` converts as JDBC does, and keeps microseconds. Setting the mapper's zone would also have changed the offset of every `OffsetDateTime`.
- **Test:** `StarterIT.decodesJdbcTimesInDefaultTimeZone`.
- **Cost:** none.
