# Commits used the origin's time zone and the driver's date order

- **Found by:** an independent test of commits on PostgreSQL.
- **How it showed:** With nodes in another zone than the database, `timestamp DEFAULT now()` and times without an offset were hours off. `01/02/2026` ignored the database's `DateStyle`.
- **Cause:** The JDBC driver sends both settings in its startup message, which overrides the server, the database and the role. It has no option against that.
- **Fix:** A socket factory removes `TimeZone` from the message. The driver needs its `DateStyle`, so each commit applies the values in `pg_db_role_setting`. That table alone is not enough for the zone, and only a superuser can read the configuration files; `log_timezone` is only a guess. A URL with its own `socketFactory` and no TLS, or with GSSAPI encryption, bypasses the filter.
- **Test:** `CommitValueIT.parsesTimesInZoneOfServerConfiguration` and `parsesTimesWithSettingsOfRoleAndDatabase`.
- **Cost:** One catalog query per transaction.
