# A restarted store did not know which ids it had dropped

- **Found by:** an independent test of the store at full size.
- **Symptom:** A repeat of a generated id committed again after a rolling restart, or if the client's clock was ahead.
- **Cause:** Each process estimated the dropped ids from its clock and id count.
- **Fix:** The replicated state has up to 32 ranges of the times in dropped ids. A chosen id has no time, so after its retention it cannot be told from a new one.
- **Test:** `RequestHistoryTest.refusesRepeatOfDroppedGeneratedIdWithAnyClientClock`.
- **Cost:** See [the measurement of all fixes together](../correctness-costs.md).
