# A disconnected unlisted standby stopped reads

- **Found by:** a documented limit.
- **Symptom:** After any restart of the standby, reads and commits failed until an operator excluded it.
- **Cause:** The primary cannot tell a stopped standby from a promoted one.
- **Fix:** A standby that has flushed triggers for every kind of change cannot make reads stale, so probes skip it. Commits still wait for it, and resume when a connection with its name has caught up. Removing the refusal for all standbys was rejected: one can have disconnected before the installation, and without the event trigger or with prepared transactions a promoted one can change rows.
- **Test:** `UnlistedStandbyIT.refusesOnlyCommitsWhileGuardedStandbyIsDisconnected`, and the mutant `GUARDS_NOT_FLUSHED` of `model/promotion.pml`.
- **Cost:** An operator who confirms such a standby while the old primary runs now causes stale reads, as with an unseen copy.
