# A reverted successor replaced the confirmed primary

- **Found by:** a tester of failovers on real servers.
- **Symptom:** after a revert, the former successor ran for a few seconds. All reads failed from then on.
- **Cause:** any writable server with a later timeline counted as a successor.
- **Fix:** the confirmation's [term](../postgres-terms.md) is higher than that server's.
- **Test:** `ObservationsTest.refusesSuccessorAfterRevertUntilItIsConfirmed`, `TermSimulationTest`.
- **Cost:** a confirmation of the old primary also replaces a successor that still runs. To keep the successor, confirm it.
