# A view with slow and fast keys delayed other tables' misses

- **Found by:** a review of [the isolation of slow views](slow-view-delayed-other-tables.md).
- **Symptom:** One read in ten of a view took 200 ms. In 15 s, 111 misses of another table took over 80 ms.
- **Cause:** Each fast statement returned the view to the shared queue, where its next slow key was merged with other tables' reads.
- **Fix:** A table that becomes slow a second time within 10 s keeps its own queue for misses, until it has not been slow for 10 s. A statement does not count if it waited for a lock, if rounds are slow too, or if there is only one table. No miss of the other table then took over 80 ms.
- **Test:** `ReadDispatcherTest.delaysNoOtherTableForOneWithSlowAndFastKeys`, and `keepsCapacityOfFastTableAfterRepeatedStallsBesideSlowOne` for a table that only seems slow.
- **Cost:** The first two slow keys still delay the reads that are merged with them, as does a slow key that comes less than once in 10 s. Two stalls of the server can move a fast table's misses to the isolated tables' connections.
