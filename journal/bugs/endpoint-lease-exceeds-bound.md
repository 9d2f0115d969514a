# A writer endpoint's lease made reads 6 s stale

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** The endpoint moved to a restored dump at which the origins could not log in.
- **Cause:** A lease of 2 s added to the 4.5 s of a probe, and only a promoted server waited it out.
- **Fix:** The lease lasts 0.3 s. Without one, a call waits for a connection that starts after it, so slow logins still work.
- **Test:** `WriterEndpointIT.refusesProbesWithinMarginOfBoundAfterEndpointMoves`.
- **Cost:** Up to five connections per second instead of two. Logins of over 0.1 s can delay commits.
