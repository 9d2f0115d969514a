# A history without ancestors let an outdated server be confirmed

- **Found by:** independent tests of the core and of the operator's tools.
- **Symptom:** After a restored dump, or a failover with a prepared transaction and a view, an origin confirmed a standby that lacked commits which that same origin had acknowledged.
- **Cause:** The watermark took its ancestors from the lineage, which a reset empties. The standby's history was then unknown, and counted as later.
- **Fix:** A new watermark also follows the previous one and each history that the origin has served.
- **Test:** `ReplacedDatabaseIT.confirmsNoStandbyThatRestoredExclusionLetCommitsSkip`.
- **Cost:** None.
