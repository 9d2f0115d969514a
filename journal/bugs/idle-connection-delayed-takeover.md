# One idle connection made a host gateway's takeover refuse callers for over a second

- **Found by:** a tester of the contracts with outside libraries.
- **How it showed:** gaps of 1.2 to 1.7 s in every takeover beside a connection pool.
- **Cause:** a drained connection lingers for 1 s unless its caller closes it, and the lock was released only after the last one had closed.
- **Fix:** the lock is released once no connection can send a further reply, which is all that the successor's probe needs. The linger stays, since closing with unread input can destroy replies.
- **Test:** `GatewaySocketTest.reportsLastReplyWhileIdleConnectionIsStillOpen` and `PipelineTest.answersAcceptedCommitBeforeDrainCompletes`.
