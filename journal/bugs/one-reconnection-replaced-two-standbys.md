# One reconnection stood for two unlisted standbys

- **Found by:** a test of [the fix for trusted standbys](disconnected-standby-was-trusted.md).
- **Symptom:** Two standbys had one name. One restarted without `standby.signal` and took a write. After a restart of the other, reads resumed and were stale.
- **Cause:** Disconnected records with one name were merged, and a new connection replaced the result.
- **Fix:** Only unguarded records are merged, and without a writer endpoint only an operator ends those.
- **Test:** `UnlistedStandbyIT.doesNotTakeOneReconnectionForTwoStandbysWithSameName`.
- **Cost:** The first version also kept the record of each reconnection that ended before it had caught up, so a flapping link stopped reads until an operator acted. Such a record is now dropped if it began after the guarded one had disconnected, which still stops the origin (`StandbyMatcherTest.keepsUnguardedRecordOnlyIfItOverlappedGuardedOne`). If it was another server with the same name, that server counts as unseen, which A5 covers.
