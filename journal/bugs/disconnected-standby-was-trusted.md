# Reads were stale after an unlisted standby had disconnected

- **Found by:** an independent test of [the fix for stopped reads](unlisted-standby-stops-reads.md). 26d684c refuses these reads.
- **Symptom:** The old primary's rows were served without limit after a write on a standby that was restarted without `standby.signal`, or on a promoted one that had missed the table's installation.
- **Cause:** Probes skipped a standby that had flushed the triggers. Those refuse writes only on a new timeline, and the mark outlived a later `install`.
- **Fix:** Probes need evidence about every unlisted standby again. The mark only lets a new connection replace the record, and ends when the installed tables change. Refusing writes after a start without a promotion was rejected without a trial: to SQL it looks like the primary's crash recovery.
- **Test:** `UnlistedStandbyIT.refusesRequestsUntilGuardedStandbyReconnects` and `keepsRecordOfStandbyThatMayLackTrigger`.
- **Cost:** Reads stop while an unlisted standby is disconnected, and probes wait for its acknowledgement, both as in 26d684c.
