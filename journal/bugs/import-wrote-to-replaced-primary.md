# Commands wrote to a replaced primary

- **Found by:** a tester of failovers on real servers.
- **Symptom:** the old primary returned while its successor was down. Origins refused it, but `import` and `install --migration` succeeded, and their rows were gone once the successor was back.
- **Cause:** only the origins' memory had the replacement.
- **Fix:** origins store the successor's [term](../postgres-terms.md) in the old server, and the decision that commands share with them reads it.
- **Test:** `ReplacedPrimaryIT.refusesServerInWhichOtherOriginHasStoredSuccessor`, `TermSimulationTest`.
