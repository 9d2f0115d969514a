# A replaced server was served after its host's reboot

- **Found by:** a tester of failovers on real servers.
- **Symptom:** the server and its origin restarted together while the primary was down. That origin served it, although all others knew of the replacement.
- **Cause:** each origin decided from its own observations.
- **Fix:** any origin stores the successor's [term](../postgres-terms.md) in a replaced server that it polls.
- **Test:** `ReplacedPrimaryIT.refusesServerInWhichOtherOriginHasStoredSuccessor`, `TermSimulationTest`.
- **Cost:** restarting the origins no longer ends the refusal; `confirm_primary()` does.
