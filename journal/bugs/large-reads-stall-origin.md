# Reads of large values stalled an origin for seconds

- **Found by:** `scripts/check-limits`, which printed the delay and passed.
- **Symptom:** While 200 peers each asked for 16 MiB, another connection's median latency was 2,962 ms.
- **Cause:** Admission counts rows, so one pass of the event loop copied, signed and encoded gigabytes. The store also copied all values of a read before the reply limit was checked, and reads that had waited for a probe ran even for a connection that took no replies.
- **Fix:** `ReadScheduler` yields to the event loop after 4 MiB, and serves the connection with the fewest bytes first. The reply backlog is checked again before each read, and the store stops copying at the reply limit. In two runs on a loaded machine, the median was 8 and 327 ms, and the maximum 526 ms. The remaining delay was not profiled.
- **Test:** `OriginTest.smallReadOvertakesLargeReadsOfAnotherConnection`, `OriginTest.checksReplyBacklogAgainAfterProbe`, `ReplicaTest.stopsCopyingValuesAtReplyLimit`, and `scripts/check-limits native_unread_rows`.
- **Cost:** One clock reading per read, and a pause of 1 ms per 4 MiB above 400 MiB/s.
