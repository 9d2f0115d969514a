# `scripts/check-upgrade b4d96b85` failed

- **Found by:** [that script](../independent-check.md), at 8ff3121.
- **Symptom:** One read failed during the rolling restart of the built-in store.
- **Cause:** The gateway of b4d96b85 refused a connection as it began to drain.
- **Fix:** The defect is in the earlier build, which is no release. e08cf3c1 has its fix, and the check passed from there.
- **Test:** `rolling_restart_fails_no_read` in that script.
