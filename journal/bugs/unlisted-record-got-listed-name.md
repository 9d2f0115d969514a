# An unlisted standby's record got a listed standby's name

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** The standby reconnected while a listed one was starting, and reads stayed stopped.
- **Cause:** The record was named after either of the two new senders, and replaces only one with its name.
- **Fix:** The name of a disconnected record is preferred.
- **Test:** `StandbyMatcherTest.namesAmbiguousSenderAfterDisconnectedRecord`.
- **Cost:** None.
