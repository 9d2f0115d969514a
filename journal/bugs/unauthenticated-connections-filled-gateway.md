# Idle connections without a credential locked callers out of a gateway

- **Found by:** a review of the connection limits.
- **Symptom:** At `max_connection_count`, a caller with a credential got `OVERLOADED` although the open connections had not authenticated.
- **Cause:** Each counted towards the limit for up to 60 s.
- **Fix:** At the limit, the oldest unauthenticated connection is closed, as on the cluster port. Idle authenticated connections stay open, as pools expect, so they can still fill the limit, with an explicit refusal.
- **Test:** `ResourceLimitTest.replacesOldestUnauthenticatedConnectionAtConnectionLimit`.
- **Cost:** One set entry per connection.
