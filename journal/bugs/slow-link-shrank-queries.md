# A round trip of 140 ms to PostgreSQL limited an origin to 20 rows a second

- **Found by:** a review of the read queues.
- **Symptom:** 89% of 300 misses a second failed while the server was idle.
- **Cause:** The cost per key includes a statement's fixed cost, and a query's key count was rounded down. After a statement of one key that took over 125 ms, every query had one key.
- **Fix:** The count is rounded up, so a full query of under 250 ms is followed by a larger one.
- **Test:** `ReadDispatcherTest.enlargesQueriesOfStatementWithHighFixedCost`.
- **Cost:** A query can exceed 250 ms by one key.
