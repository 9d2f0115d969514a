# Refusals continued after an overload of a cache node had ended

- **Found by:** a tester of the fixes for overload and credentials.
- **Symptom:** 40 callers of `getAll` had no failure before a spike of 2.5 s. For 28 s after it, nearly all of their calls were refused.
- **Cause:** An overloaded window holds few reads, so it refused some of the callers. Each refusal counted as growth of the unanswered reads, which kept the window overloaded.
- **Fix:** A [trial](../load-shedding.md#ending-the-refusals) suspends the refusals every 2.5 s. They resume only if the unanswered reads still grow.
- **Test:** `NodeBacklogTest.endsRefusalsOfAFixedConcurrencyAfterAnOverload`.
- **Cost:** The refusals of a trial come up to 300 ms late.
