# A saturated primary received a storm of retries

- **Found by:** a marketplace run on 59 machines.
- **Symptom:** While SQL writers saturated the primary, 30% to 90% of reads failed for minutes. In 30 s its origins refused 865,000 reads as unavailable.
- **Cause:** Every statement took over 50 ms, so even the only table was isolated. Its refusals were `UNAVAILABLE`, which clients retried every 20 ms without a backoff. Each refusal counted the keys of all running queries, which took 85% of the event loop. A slow standby answered `BEHIND`, which sent the read to the primary.
- **Fix:** A refusal takes constant time. It is `OVERLOADED` if refusals have lasted a second and the whole server is slow, and at once on a standby without a fast table. Other refusals of a full queue are retried after 250 ms, 500 ms and 1 s. See [the design](../saturated-primary.md).
- **A regression of the fix:** at first one slow view made a standby report `OVERLOADED`. A tester of overloads showed that all tables' misses then moved to the primary, and 8% to 15% of another table's failed there.
- **Test:** `ReadDispatcherTest.reportsOverloadIfEveryTableIsSlow`, `reportsOverloadOfOnlyTable` and `reportsOverloadOfSlowStandbyAtOnceUnlessAnotherTableIsFast`; `OverloadTest.delaysRetriesOfAReadThatAFullQueueRefuses`.
- **Cost:** A refused read can be answered up to 1 s later than its table recovers. Older clients ignore the delay.
