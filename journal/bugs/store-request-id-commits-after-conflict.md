# A request id committed after its conflict

- **Found by:** an independent test of the store.
- **Symptom:** A delayed copy of an insert that had been answered with `CONFLICT` committed after the row was deleted.
- **Cause:** The store recorded only the ids of commits.
- **Fix:** Format 3 records conflicts.
- **Test:** `RequestHistoryTest.repeatGetsConflictOfFirstAttempt`.
- **Cost:** A conflict counts against the limit of ids. See [the measurement of all fixes together](../correctness-costs.md).
