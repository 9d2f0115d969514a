# A successor with the same timeline number replaced nothing

- **Found by:** a tester of failovers on real servers.
- **Symptom:** two standbys of one primary were promoted in turn. When the second stopped and the first returned, origins served its old rows.
- **Cause:** origins compared timeline numbers, which were equal.
- **Fix:** each promotion starts a higher [term](../postgres-terms.md).
- **Test:** `TermSimulationTest`, `ReplacedPrimaryIT.startsTermAtPromotionAndConfirmationButNotAtRestart`.
- **Cost:** the order of such servers depends on their clocks.
