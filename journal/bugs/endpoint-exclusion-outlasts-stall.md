# An exclusion behind a writer endpoint outlasted the stall

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** A stalled standby was excluded and caught up on the same connection. Commits no longer waited for it, and a later failover lost them.
- **Cause:** An unlisted standby's exclusion ended only with its connection.
- **Fix:** The origin that saw the stall ends the exclusion once the standby has flushed a current position. If that origin restarts first, the exclusion lasts as before, and the standby [is not confirmed while it lacks a commit](rebuilt-candidate-was-confirmed.md).
- **Test:** `WriterEndpointIT.endsExclusionOfStalledStandbyOnceItHasCaughtUp`.
- **Cost:** None.
