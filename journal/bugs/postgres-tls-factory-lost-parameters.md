# A user's `sslfactory` did not see the URL's parameters

- **Found by:** an independent test of the PostgreSQL fixes.
- **Symptom:** a factory that calls `Properties.get` could no longer connect.
- **Cause:** it received the parameters as defaults, which only `getProperty` reads.
- **Fix:** it receives a copy.
- **Test:** `CommitValueIT.parsesTimesInZoneOfServerConfiguration`.
- **Cost:** none.
