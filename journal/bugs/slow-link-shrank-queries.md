# A round trip of 140 ms to PostgreSQL limited an origin to 20 rows a second

- **Found by:** a review of the read queues.
- **Symptom:** 89% of 300 misses a second failed while the server was idle.
- **Cause:** The cost per key includes a statement's fixed cost, and a query's key count was rounded down. After a statement of one key that took over 125 ms, every query had one key.
- **Fix:** The count is rounded up, so a full query of under 250 ms is followed by a larger one. That left the same bug for a round trip of over 250 ms, so the origin now also times a statement without a key, and subtracts that.
- **Test:** `ReadDispatcherTest.enlargesQueriesOfStatementWithHighFixedCost`.
- **Cost:** A query can exceed 250 ms by one key. A slow table takes one more statement a second.
