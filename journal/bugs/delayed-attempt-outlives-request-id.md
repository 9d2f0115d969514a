# A delayed attempt committed again

- **Found by:** an independent test of the store.
- **Symptom:** An attempt that a proxy held for 10 minutes reverted a later write.
- **Cause:** Nothing told the store how old an attempt was.
- **Fix:** An attempt carries a position from before its call, and is refused if an id from after that position has been dropped.
- **Test:** `RequestHistoryTest.refusesAttemptThatArrivesAfterItsIdWasDropped`.
- **Cost:** 48 bytes of log per transaction. See [the measurement of all fixes together](../correctness-costs.md).
