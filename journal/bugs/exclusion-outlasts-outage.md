# An exclusion outlasted an outage

- **Found by:** an independent test of PostgreSQL failover.
- **Symptom:** A standby that returned without a restart stayed excluded, and its later promotion went unnoticed.
- **Cause:** Only another start time ended the exclusion.
- **Fix:** An answer after a failed query ends it too. An outage that the primary's origin did not see still needs `postgres include`.
- **Test:** `PromotionIT.endsExclusionAfterOutageWithoutRestart`.
- **Cost:** One broken connection before planned maintenance ends the exclusion early.
