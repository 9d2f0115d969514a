# A table that was slow on one standby skipped the other standbys

- **Found by:** a tester of the changes for speed.
- **Symptom:** One table was slow on one of two standbys, and the primary had little read capacity. In 20 s, 2,534 `MGET`s failed while the other standby was idle.
- **Cause:** So that its fast tables stayed in use, the standby answered `BEHIND` instead of `OVERLOADED`. After that error a client asks only the primary.
- **Fix:** The standby answers `OVERLOADED` without a delay, which starts no backoff and lets the client try another standby.
- **Test:** `ReadDispatcherTest.reportsOverloadOfSlowStandbyAtOnceUnlessAnotherTableIsFast`; `TableRefusalTest.asksAnotherReplicaAfterOverloadWithoutDelay`.
- **Cost:** A read of a table that is slow everywhere asks up to three standbys before the primary.
