# A transaction that ended with the statement `COMMIT` was not recorded

- **Found by:** an independent test of the Spring Boot starter.
- **Symptom:** In a `GET` request or a background thread, reads missed an edit that `statement.execute("COMMIT")` had committed.
- **Cause:** Without auto-commit, only the connection's methods counted as commits. `END`, `COPY`, `EXECUTE`, `ALTER` and `DROP` did not count as writes.
- **Fix:** They all count.
- **Test:** `RecordingConnectionTest`.
- **Cost:** A second regular expression for each write without auto-commit.
