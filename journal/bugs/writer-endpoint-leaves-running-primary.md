# A writer endpoint left a primary that kept serving

- **Found by:** a documented limit, reproduced by an independent test of PostgreSQL failover.
- **Symptom:** The endpoint moved to a promoted standby, and reads from the old primary stayed stale.
- **Cause:** Established connections stayed with the old server, and the origin opened no new one.
- **Fix:** A new connection gives its server a lease of 2 s, which the confirmation of a successor waits out. A reader that is writable on a later timeline stops the origin. If the endpoint leads two origins to different servers and no reader shows it, neither has any evidence of the other.
- **Test:** `WriterEndpointIT.missesNoWriteAfterEndpointLeavesRunningPrimary` and `refusesProbesUntilPromotedReaderIsExcluded`.
- **Cost:** Two connections per second, and 3 s more without writes in a failover. Reads stop while the primary accepts no new connection.
