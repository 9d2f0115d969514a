# A rebooted server replaced its own descendant

- **Found by:** a tester of failovers on real servers.
- **Symptom:** two `fenced` failovers happened while the cluster was stopped. When the first successor rebooted, its old rows were served, or the current primary was refused for good.
- **Cause:** its first round started a [term](../postgres-terms.md) at the time of its return.
- **Fix:** a server that has restarted since its promotion starts no term.
- **Test:** `ReplacedPrimaryIT.startsNoTermAtFirstRoundAfterRestartOfPromotedServer`, `TermSimulationTest`.
- **Cost:** such a server needs a confirmation if an origin has seen a term that it lacks.
