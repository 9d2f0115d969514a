# An entity's times ignored `hibernate.jdbc.time_zone`

- **Found by:** a tester of contracts with outside libraries.
- **How it showed:** with that setting at UTC in a JVM of another zone, times differed from Hibernate's by the zone's offset.
- **Cause:** the starter read none of Hibernate's settings.
- **Fix:** a time without an offset is refused if the two zones differ. So is an `OffsetDateTime` or `ZonedDateTime` whose offset `hibernate.timezone.default_storage` changes.
- **Test:** `test_entity_follows_settings_of_hibernate_or_is_refused`.
