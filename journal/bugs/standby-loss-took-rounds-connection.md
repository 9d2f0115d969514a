# The loss of a standby stopped cached reads at `max_connections`

- **Found by:** a tester of PostgreSQL failover.
- **Symptom:** the application's writes waited for the lost standby and filled `max_connections`. Reads of cached keys then failed for up to 38 of 45 s.
- **Cause:** rounds shared a pool with commits and barriers, which hold a connection for 10 s. One session's failure or timeout also closed all idle ones.
- **Fix:** rounds, and the query that restarts them, have a connection that no other task takes or closes. It is replaced only once its successor is open. A timeout spares the connections that have answered since its task began.
- **Test:** `ConnectionLimitIT`.
- **Cost:** one more connection for each origin. Misses still need a shared connection, and so does the reload of the member list after a failed round. A writer endpoint needs a login for each probe's check.
