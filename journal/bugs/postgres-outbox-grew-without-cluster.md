# The outbox grew without limit while no cluster ran

- **Found by:** a review of the documented limits.
- **Symptom:** each write added about 130 bytes, which is 67 GB a day at 6,000 writes per second.
- **Cause:** only origins deleted outbox rows.
- **Fix:** above 1 GiB and after 10 minutes without a cleanup, one write in about 1,000 deletes the rows of 64 random blocks and marks the log as incomplete. `read_pages` returns nothing from such a log, and the next round starts a new history. Deleting the oldest rows instead would scan ever more dead rows.
- **Test:** `CleanupIT.trimsOutboxWhileNoOriginRuns`.
- **Cost:** one more clock reading per written row. With 17 million outbox rows, a trim took about 10 ms, and 6 of about 62,000 `SERIALIZABLE` updates had to be repeated. Sessions fail once after such a stop.
