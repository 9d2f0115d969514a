# A replaced primary was served again after its restart

- **Found by:** a review of the failover rules.
- **Symptom:** the old primary restarted while its successor was down, and origins that had seen the successor served it.
- **Cause:** they remembered the replaced server by its start time.
- **Fix:** they also remember its system id and timeline, until a server on that timeline is confirmed.
- **Found in review:** after a restore, the next promotion reused a remembered timeline number and was refused. A confirmation now also covers later timelines.
- **Test:** `ReplacedPrimaryIT.refusesReplacedPrimaryAfterItsRestartUntilItIsConfirmed`, `ObservationsTest`.
- **Cost:** reverting a failover without a promotion, or restoring a backup of the earlier timeline, needs `confirm_primary()` with `fenced` too.
- **Superseded:** [terms](../postgres-terms.md) replace this fix. `ObservationsTest` and `TermSimulationTest` have its scenarios.
