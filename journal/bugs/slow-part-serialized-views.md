# Views with one slow part timed out 13 at a time

- **Found by:** a tester of the gateway's limits on parts.
- **Symptom:** A `batch-get` of views with 500 cached references and one miss in a locked table took 45 s for 200 keys. With 400 keys, the gateway closed the connection after 60 s.
- **Cause:** A view that waits for one part holds all the others, so `ExpansionQueue` admitted 13 views. Each group then got a full timeout.
- **Fix:** Once every read of a part is sent, further views start while the gateway uses under a quarter of `buffer_memory`. If a view fails while another waits, that wait counts in the other's timeout. At least 100 ms remain, so that cached parts are still read.
- **Rejected:** Counting every wait in the timeout, which would fail healthy views behind a caller that pauses. Failing all waiting views after one timeout, since `batch-get` and pipelines report errors per key.
- **Test:** `ViewMemoryTest`.
- **Cost:** Without spare memory, a healthy view that has waited a whole timeout behind failed ones has 100 ms for each read.
