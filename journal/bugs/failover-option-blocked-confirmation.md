# An interrupted `install --failover` blocked `confirm_primary()`

- **Found by:** a tester of earlier leads.
- **Symptom:** on a promoted server without a standby, the confirmation waited without limit, and the cluster stayed down.
- **Cause:** the mode was stored in the transaction that waited for the standbys, which thus kept the row of `history` locked.
- **Fix:** the script stores the mode before its local commit. The barrier follows separately, and locks no row.
- **Test:** `CommandDurabilityIT.storesFailoverModeBeforeItWaitsForStandby`.
