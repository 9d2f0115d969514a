# An excluded server that hung blocked commits

- **Found by:** an independent test of PostgreSQL failovers and restores.
- **Symptom:** commits were blocked for two thirds of the time, with an error that asked for the exclusion.
- **Cause:** an exclusion counts only while queries of its server end within about 2 s. The driver tried the login twice, with and without TLS, which took 4 s.
- **Fix:** a task's deadline includes name resolution and the login. A login that ends later leaves its connection to the next task.
- **Test:** `ConnectionIT.failsTaskWhoseLoginHangs`.
- **Cost:** the first query of a server fails if its login takes over 2 s.
