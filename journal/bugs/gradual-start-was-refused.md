# Callers that started gradually were refused

- **Found by:** a tester of the fixes for overload and credentials.
- **Symptom:** 100 callers started over 4 s against a busy cache node. Up to 9,600 calls were refused, although none took 100 ms of its 3 s.
- **Cause:** Any growth of the unanswered reads for 1.4 s was an overload, however short their wait.
- **Fix:** Refusals start only once a read has been held for a twelfth of its timeout. A gradual start that builds a longer queue is still refused, until the first trial after it.
- **Test:** `NodeBacklogTest.failsNoCallerOfAFixedConcurrencyThatStartsGradually`.
