# The promotion of an unseen or excluded server left reads stale

- **Found by:** a documented limit, reproduced by an independent test of PostgreSQL failover.
- **Symptom:** After the promotion of a standby that was fed from an archive, hidden in a cascade or connected while no origin watched, and after a quick failback, the old primary served without limit.
- **Cause:** The old primary receives the same bytes whether or not such a copy is promoted.
- **Fix:** A sequence stores the database's identity and timeline. Triggers refuse writes while only the timeline differs, until an origin or operator confirms the server. A table was rejected, because a waiting writer's snapshot would hide the confirmation. A copy that starts without promotion cannot be told from a restart.
- **Test:** `ConfirmationIT`, `model/confirmation.pml`. Tests that write to a promoted server without its origin now confirm it first.
- **Cost:** The application's writes depend on a confirmation after each promotion. The check runs when a trigger is planned, not for each row.
