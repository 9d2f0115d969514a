# The cluster returned to a server whose failover had been reverted

- **Found by:** a lead of an independent test of PostgreSQL failover.
- **Symptom:** A promoted server crashed. The operator started the old primary and excluded the other. When that one started again, the cluster served its rows, without the commits that had been acknowledged meanwhile.
- **Cause:** Exclusions were checked only before a confirmation, and the server was already confirmed and on the later timeline.
- **Fix:** An origin refuses a server if another one has an exclusion of it from after its last confirmation. Each server excludes the other in an ordinary split too, so only the times tell which is current. They come from two servers' clocks. An offset beyond the time between the two events gives the earlier behaviour, or [a refusal that `confirm_primary()` ends](revert-check-refused-the-primary.md). [The origin must have seen the exclusion](../postgres-failover-conditions.md).
- **Test:** `ConfirmationIT.refusesServerThatReturnsAfterItsFailoverWasReverted`.
- **Cost:** A starting origin serves a primary only after its first query of each promotable server has ended, which takes a timeout for a silent one.
