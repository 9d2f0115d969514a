# A stall or an isolated table made clients refuse other reads

- **Found by:** a review of the read queues.
- **Symptom:** A table lock of 1.85 s failed up to 949 misses as overloaded, and a pause of PostgreSQL of 2.3 s about 105. One overloaded view failed half of another table's misses.
- **Cause:** Expired reads, and a full queue of an isolated table, got `OVERLOADED`. That error is final, and it starts the client's backoff for every table.
- **Fix:** Both get `UNAVAILABLE`, which the client retries. Only a full shared queue gives `OVERLOADED`.
- **Test:** The three `reportsNoOverloadFor...` tests of `ReadDispatcherTest`.
- **Cost:** The excess reads of an overloaded table fail at their timeout, not at once, and their retries reach the origin. A cold cache of 20,000 keys of 3 ms had 19,164 after 27 s, and was full after 52,935 counted database reads instead of 23,113. Its p99 reached 12 s meanwhile. That was one run, at a load average of 120.
