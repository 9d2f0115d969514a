# A cold cache stopped filling when misses exceeded the server's capacity

- **Found by:** a tester of limits; the other waits by a review.
- **Symptom:** With a view of 3 ms per key, PostgreSQL computed 46,000 values in 48 s, the cache stayed at 2,200 of 20,000 keys, and 94% of reads failed.
- **Cause:** The origin's queue held 4,096 reads without a deadline, so each was answered after its caller had left. Deferred reads and joins could wait for the caller's whole timeout, and an isolated table's statement could run for five times as long.
- **Fix:** `ReadAdmission` is the rule of every queue of reads ([the design](../postgres-read-admission.md)). No statement outlasts the caller's timeout.
- **Test:** `ReadDispatcherTest.answersNearCapacityUnderOverloadAndRecovers`; `BypassQueueIT`.
- **Cost:** A read that has waited 1.5 s for a stalled primary gets `UNAVAILABLE` and must be retried, although an answer within the next 0.5 s could have been used.
