# A rolling restart led to refusals of chosen ids

- **Found by:** an independent test of the store at full size.
- **Symptom:** Commits with chosen ids got `OVERLOADED` for minutes.
- **Cause:** A restart reset the age of every id.
- **Fix:** Entries carry the leaders' elapsed monotonic time, and snapshots the ages.
- **Test:** `RequestHistoryTest.restartDoesNotPostponeExpiry`.
- **Cost:** 16 bytes per entry. See [the measurement of all fixes together](../correctness-costs.md).
