# A failing MGET took several timeouts

- **Found by:** a tester of overloads.
- **Symptom:** `MGET`s of a slow view took up to 6.2 s, although the timeout is 3 s.
- **Cause:** A gateway sends a connection's first key alone and the others in batches, and each key's timeout starts when it is sent. The command kept sending keys after one had failed, although its reply could only be that error.
- **Fix:** The first error of an `MGET` or `EXISTS` fails the keys that have not been sent. A command whose early keys are answered slowly can still take longer than 3 s, and so can `batch-get`, which reports each key.
- **Test:** `RespCommandTest.readsNoFurtherKeyOfCommandAfterOneHasFailed`.
