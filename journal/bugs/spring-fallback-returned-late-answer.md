# Spring's fallback returned a value that was 9 s stale

- **Found by:** a tester of contracts with outside libraries.
- **How it showed:** a proxy delayed PostgreSQL's reply, and the page had a title that was replaced 9 s earlier.
- **Cause:** JDBC's query timeout only sends a cancellation, which does nothing once the server has answered.
- **Fix:** the caller waits at most 3 s, including the wait for a connection, and checks the elapsed time when it resumes. The connection has a network timeout of 4 s during the read, so a silent server frees the permit.
- **Test:** `DatabaseFallbackIT`.
- **Cost:** a read that waits over 3 s for the pool gets 503.
