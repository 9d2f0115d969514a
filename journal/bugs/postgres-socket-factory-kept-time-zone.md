# A URL's `socketFactory` kept the JVM's time zone

- **Found by:** an independent test of the PostgreSQL fixes.
- **Symptom:** without TLS, a commit parsed a time without an offset in the origin's zone.
- **Cause:** only our own sockets and TLS sockets removed `TimeZone` from the startup message.
- **Fix:** `FilteredSocket` wraps the factory's socket. By reading, GSSAPI encryption still hides that message from the filter; there, only a zone that is set for the role or database applies.
- **Test:** `CommitValueIT.parsesTimesInZoneOfServerConfiguration`.
- **Cost:** none.
