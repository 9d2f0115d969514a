# A replaced primary was served again after its restart

- **Found by:** a review of the failover rules.
- **Symptom:** the old primary restarted while its successor was down, and origins that had seen the successor served it.
- **Cause:** they remembered the replaced server by its start time.
- **Fix:** they also remember its system id and timeline, until a server on that timeline is confirmed.
- **Test:** `ReplacedPrimaryIT.refusesReplacedPrimaryAfterItsRestartUntilItIsConfirmed`.
- **Cost:** reverting a failover without a promotion, or restoring a backup of the earlier timeline, needs `confirm_primary()` with `fenced` too.
