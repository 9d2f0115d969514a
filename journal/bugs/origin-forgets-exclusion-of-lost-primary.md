# An origin confirmed a server whose exclusion had not reached it

- **Found by:** a documented limit.
- **Symptom:** A standby stopped streaming and was excluded. Once the primary was unreachable, its origin confirmed its promotion, which lost acknowledged commits.
- **Cause:** The origin asked only writable servers, and only after the promotion. A first fix kept the primary's last answer in memory, which missed an origin that was down or restarted.
- **Fix:** Each origin reads the exclusions with every poll and stores them in `postgres-failover.json`. Before a confirmation it also asks the standbys and all other origins. Each exclusion has a rising time that stays in the database after it ends, so an outdated answer refuses no server that has received it. An exclusion that nothing reachable has seen [cannot be known](../postgres-failover-conditions.md).
- **Test:** `ConfirmationIT.keepsExclusionAcrossRestartOfOrigin`, its three `confirmsNoServerWhoseExclusion...` cases, and the mutant `RESTART_FORGETS_EXCLUSION`.
- **Cost:** Four more queries per second and origin on the primary. A confirmation waits 1 s if an origin is silent.
