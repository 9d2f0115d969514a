# A Django scope missed a write through a second alias

- **Found by:** a tester of the connectors.
- **Symptom:** After `using("writer").update(...)`, 19 of 20 reads returned the previous value.
- **Cause:** Only statements of the alias `DATABASE` counted as writes.
- **Fix:** Every PostgreSQL alias counts, and the scope tracks the transaction of the connection that wrote.
- **Test:** `test_second_alias.py`.
- **Cost:** A write to an unrelated PostgreSQL database also causes a probe, and sets the user's cookies.
