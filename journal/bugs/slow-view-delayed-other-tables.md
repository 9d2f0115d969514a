# A slow view delayed the misses of every table

- **Found by:** a tester of limits.
- **Symptom:** With 40 reads a second of lists that take 0.2 s, the median miss of another table rose from 1 ms to 218 ms.
- **Cause:** Only a statement timeout of 1 s isolated a view.
- **Fix:** A statement of over 50 ms isolates it, until a faster one.
- **Test:** `ReadDispatcherTest.delaysNoOtherTableForSlowOne`.
- **Cost:** Slow tables share three further connections. A view whose slow and fast keys alternate returns to the shared queue after each fast statement, so its next slow key still delays the reads that are merged with it.
