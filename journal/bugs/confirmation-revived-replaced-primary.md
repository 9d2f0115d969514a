# A confirmation made origins forget another replaced primary

- **Found by:** a tester of recent changes to the server.
- **Symptom:** after failovers from a to b to c, the operator reverted to a with `confirm_primary()`. When a stopped and b restarted, origins served b's old rows.
- **Cause:** a confirmation made origins forget all later timelines, because the next promotions can reuse their numbers. The number alone does not distinguish b from such a promotion.
- **Fix:** origins also remember a replaced server by its timeline and its lineage: the time of the last confirmation that it has, and the OID of `fencecache.history`. Copies of a inherit a's confirmation, and b lacks it. The OID changes at a reinstallation, which deletes the confirmation.
- **Sibling:** after one failover from a to b and a revert to a, origins served b again when a stopped, because no later timeline had replaced b. A confirmation now replaces each observed primary that has a later timeline and another lineage. One that still responds is excepted, so that the operator can keep it by stopping the confirmed server. Test: `ObservationsTest.refusesStoppedSuccessorAfterRevert` and the three after it.
- **Rejected:** a timeline's start LSN is in its history file, which the role cannot read. `installed_at` would add a table lock to the status query.
- **Test:** `ObservationsTest.remembersReplacedServerWhenOtherServerIsConfirmed`, `ReplacedPrimaryIT.changesLineageAtConfirmationAndPassesItToPromotedCopy`.
- **Cost:** a standby that is promoted onto a replaced timeline's number before it has received the confirmation can need its own `confirm_primary()`.
- **Superseded:** [terms](../postgres-terms.md) replace this fix. `ObservationsTest` and `TermSimulationTest` have its scenarios.
