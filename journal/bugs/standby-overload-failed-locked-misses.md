# A standby's overload failed the misses of a locked table at once

- **Found by:** a tester of overloads.
- **Symptom:** A view was slow, and then its table was locked. With a standby, 36 `MGET`s failed as overloaded instead of waiting for the lock.
- **Cause:** The standby still counted the view as slow, and answered `OVERLOADED`. `OriginRead` preferred that final error to the primary's `UNAVAILABLE`.
- **Fix:** The primary's `UNAVAILABLE` takes precedence, so the read is retried.
- **Test:** `TableRefusalTest.awaitsLockOnPrimaryAlthoughReplicasAreOverloaded`.
