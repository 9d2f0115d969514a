# One reconnection stood for two unlisted standbys

- **Found by:** a test of [the fix for trusted standbys](disconnected-standby-was-trusted.md).
- **Symptom:** Two standbys had one name. One restarted without `standby.signal` and took a write. After a restart of the other, reads resumed and were stale.
- **Cause:** Disconnected records with one name were merged, and a new connection replaced the result.
- **Fix:** Only unguarded records are merged, and without a writer endpoint only an operator ends those.
- **Test:** `UnlistedStandbyIT.doesNotTakeOneReconnectionForTwoStandbysWithSameName`.
- **Cost:** An unlisted standby that disconnects again before it has caught up must be excluded.
