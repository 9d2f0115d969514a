# A disconnected unlisted standby stopped reads

- **Found by:** a documented limit.
- **Symptom:** After any restart of the standby, reads and commits failed until an operator excluded it.
- **Cause:** The primary cannot tell a stopped standby from a promoted one.
- **Fix:** A standby that has flushed triggers for every kind of change accepts none after a promotion, so requests resume when a connection with its name has caught up. They still stop until then: serving reads meanwhile [made them stale](disconnected-standby-was-trusted.md). Removing the refusal for all standbys was rejected: one can have disconnected before the installation, and without the event trigger or with prepared transactions a promoted one can change rows.
- **Test:** `UnlistedStandbyIT.refusesRequestsUntilGuardedStandbyReconnects`, and the mutants `GUARDS_NOT_FLUSHED` and `GUARDED_STANDBY_SKIPPED` of `model/promotion.pml`. The second serves reads during the disconnection and violates the bound, so that refusal is its price. `test_reads_resume_after_restart_of_unlisted_standby` shows the remainder without the event trigger.
- **Cost:** If a copy connects under its name, the original becomes an unseen copy. Confirming that one, or starting it without a promotion, then causes stale reads while the old primary runs.
