# A published member list could omit the primary for good

- **Found by:** an independent test of the operator's tools and of PostgreSQL failover.
- **Symptom:** The cluster stopped if a drained replica was or became the primary, or if two store addresses were wrong. No command could undo it.
- **Cause:** Each list is committed through the primary, and nothing checked that the new one leads to it.
- **Fix:** A drained PostgreSQL replica stays in the list in the role of the backup origin, which gets requests only as the primary. `ViewCheck` probes the new addresses before the commit, and `member remove` refuses the primary's server.
- **Test:** `StandbyCommandsIT.followsThePromotionOfADrainedReplica`, `OperationsIT.refusesToPublishWrongAddressesOfAMajority`.
- **Cost:** One probe of each origin per publication.
