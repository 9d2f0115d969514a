# A repeated request id overwrote its caller's later write

- **Found by:** an independent test of the gateway.
- **Symptom:** Write A ended without an outcome, the same connection committed write B of the key, and a repeat of A under its id then took effect. By itself that repeat could count as a third send. But a caller or library that lacks both replies sends A, B, A, B, gets two acknowledgements, and the row keeps A.
- **Cause:** An epoch ends a call's attempts, but the id still had no outcome.
- **Tried and undone:** Before it sent B, the client used up A's id with a transaction that always conflicts, so that a repeat of A was rejected. But tasks that share a connection send the same bytes as one caller. Eight tasks on one ioredis or node-redis client wrote one key during a row lock of 7 s and repeated under their own ids, as the manual says: 11 of 16 ended with `REJECTED`, where all had committed before. A repeated `IFVERSION 0` got `REJECTED` instead of `CONFLICT`, a B that itself conflicted still cancelled A, and a write without an id was rejected if it equalled a cancelled one.
- **Rejected:** Committing A just before B needs no refusal, but A could then overwrite what its caller had committed through another gateway in between.
- **Not fixed:** A repeat is a later send. Only [commits that are queued behind A](resent-pipeline-reversed-its-commits.md) keep their order.
- **Test:** `test_repeat_of_unresolved_write_keeps_later_write`, as an expected failure.
