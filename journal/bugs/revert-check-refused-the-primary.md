# The check for a reverted failover refused the primary

- **Found by:** an independent test of [that check](reverted-failover-returns.md).
- **Symptom:** With the old primary's clock an hour ahead, `confirm_primary()` on an excluded standby had no effect. The documented revert failed if the old primary had been excluded on its successor. Conversely, a reverted server that restarted in recovery was confirmed and served.
- **Cause:** The check compared only the times of the last confirmation and exclusion, and an automatic confirmation did not run it.
- **Fix:** A refusing origin stores the exclusion's time on the refused server, whose next confirmation or exclusion is no earlier. Of two servers that exclude each other, the later exclusion wins. An automatic confirmation runs the check first.
- **Test:** `ConfirmationIT.confirmationOverridesExclusionFromServerWhoseClockIsAhead`, `revertsFailoverAfterSuccessorExcludedOldPrimary` and `confirmsNoRevertedServerThatRestartsInRecovery`.
- **Cost:** With such a clock offset, a confirmation that precedes the origin's refusal must be repeated.
