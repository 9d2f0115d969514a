# A slow view delayed the misses of every table

- **Found by:** a tester of limits.
- **Symptom:** With 40 reads a second of lists that take 0.2 s, the median miss of another table rose from 1 ms to 218 ms.
- **Cause:** Only a statement timeout of 1 s isolated a view.
- **Fix:** A statement of over 50 ms isolates it, until a faster one.
- **Test:** `ReadDispatcherTest.delaysNoOtherTableForSlowOne`.
- **Cost:** Slow tables share three further connections. A view whose slow and fast keys alternate needed [a further fix](slow-keys-delayed-other-tables.md).
