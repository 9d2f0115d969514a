# A read after a hidden failover got the version of a lost write

- **Found by:** an independent test of PostgreSQL failovers and restores.
- **Symptom:** behind PgBouncer, one version of a key named two values.
- **Cause:** no query failed, so the origin still had the old history in memory. It found the new write's number among the lost writes there, and answered without a round.
- **Fix:** on a primary, a read of an unsequenced write also checks `has_current_history()`, as a commit does. If that is false, it waits for a round and reads again.
- **Test:** `RecoveryIT.givesNoVersionToWriteThatFollowsEndOfHistory`.
- **Reproduction:** the original writes to the promoted server before any origin can confirm it, which is now refused. A copy calls `confirm_primary()` first. It shows the bug on 26d684c, and passes four failovers on bbeeee7.
- **Cost:** one function call in a query that finds an unsequenced write.
