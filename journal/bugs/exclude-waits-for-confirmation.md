# `postgres exclude` failed on an unconfirmed primary

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** With its standby lost, a primary that was promoted again stayed unconfirmed, and the command timed out.
- **Cause:** The confirmation needed the exclusion, whose row trigger waited for the confirmation.
- **Fix:** The trigger of the reserved rows does not wait. Commits to them still need a history, and so a confirmation.
- **Test:** `ConfirmationIT.confirmsPrimaryThatIsPromotedAgainOnceLostCandidateIsExcluded`.
- **Cost:** None.
