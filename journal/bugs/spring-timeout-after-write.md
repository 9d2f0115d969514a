# After a user's SQL write, `withTimeout` was ignored

- **Found by:** an independent test of the Java client and the Spring starter.
- **How it showed:** with paused origins, a read with a timeout of 100 ms failed after 3 s.
- **Cause:** the observation before the read had the client's timeout.
- **Fix:** the observation and the read share the read's deadline.
- **Test:** `StarterIT.observesCommitWithinTimeoutOfRead`.
- **Cost:** none.
