# A pause of PostgreSQL of 1 s failed misses as overloaded

- **Found by:** a review of the read queues.
- **Symptom:** At 3,000 misses a second, 2 of 6 pauses failed 606 and 1,621 reads before their timeout.
- **Cause:** The shared queue took its cost per key from queries of a few keys, where it is mostly the fixed cost. So a backlog that takes 50 ms seemed to take over 250. A queue of 4,096 reads also counted as overloaded, whatever had filled it.
- **Fix:** A small query's duration is spread over the keys of a full one. A full queue gives `UNAVAILABLE`, which the client retries, if no query has been able to start for 50 ms.
- **Test:** `ReadDispatcherTest.reportsNoOverloadDuringStallAfterSmallQueries` and `reportsOverloadIfFullSharedQueriesCannotKeepUp`.
