# A reverted server with an outdated schema replaced the upgraded primary

- **Found by:** a tester of failovers on real servers.
- **Symptom:** after a revert and an upgrade, the former successor ran for 3 s. The primary then stayed refused.
- **Cause:** a server whose [term](../postgres-terms.md) could not be read counted as a successor because of its higher timeline.
- **Fix:** it counts only if the origin has observed its promotion. The upgrade also derives the term from the last confirmation.
- **Test:** `ObservationsTest.ignoresTimelineOfUnreadableServerThatWasNeverStandby`.
- **Cost:** an origin that has never seen the successor as a standby learns of it only once its schema is readable.
