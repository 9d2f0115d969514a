# An exclusion from before `pg_upgrade` blocked a later failover

- **Found by:** an independent test of the fix for [excluded standbys of an earlier server](excluded-standby-of-earlier-server-was-confirmed.md).
- **Symptom:** Two standbys were excluded for `pg_upgrade`, and only one was rebuilt. Its promotion then needed an operator.
- **Cause:** The origins kept the other standby's last answer, and every exclusion under another system identifier counted as unreplicated.
- **Fix:** An earlier system's exclusion counts only if it is later than the last one in the promoted server's data.
- **Test:** `ExclusionSnapshotTest`.
- **Cost:** None.
