# Idle connections locked callers out of a gateway with few file descriptors

- **Found by:** a review of the connection limits.
- **Symptom:** Under `ulimit -n 1024`, after 600 connections that sent nothing, a caller with a credential got a connection reset.
- **Cause:** The transport counts every RESP and HTTP connection as a client. At its descriptor limit it closed the new one, before the gateway could replace an unauthenticated connection or send `OVERLOADED`.
- **Fix:** The gateway treats the connection that takes the last descriptor like one beyond `max_connection_count`.
- **Test:** `ResourceLimitTest.replacesOnlyUnauthenticatedConnectionAtDescriptorLimit`, `ConnectionQuotaTest.reportsLastClientDescriptorToInitializer`.
- **Cost:** One connection fewer at that limit.
