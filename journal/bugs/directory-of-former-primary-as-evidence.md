# A former primary's data directory counted as evidence

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** An outdated primary was confirmed while its successor was stopped in recovery on the same timeline number.
- **Cause:** A directory does not show whose promotion began its timeline.
- **Fix:** A confirmation accepts a directory only on an earlier timeline, and an origin reports none for a server whose last history is its own.
- **Test:** `ConfirmationIT.takesNoEvidenceFromDataDirectoryOfFormerPrimary`.
- **Cost:** None.
