# A reverted failover blocked the next one

- **Found by:** an independent test of [the check for lost commits](rebuilt-candidate-was-confirmed.md).
- **Symptom:** A failover was reverted while the old primary kept running. A later promotion of a healthy standby waited for an operator.
- **Cause:** The old primary continued its history, an ancestor of the one in which an origin had last acknowledged a commit.
- **Fix:** An origin discards a stored position once an ancestor history is current on a primary whose candidates are all its standbys or excluded.
- **Test:** `ConfirmationIT.confirmsFailoverAfterRevertToPrimaryThatKeptRunning`.
- **Cost:** None. An origin that was down from the revert until the next failover still refuses it.
