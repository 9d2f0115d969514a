# A stopped failover candidate stops commits and reads

- **Found by:** a review of the documented limits.
- **Symptom:** While a listed standby is unreachable and not excluded, commits fail at once, and reads after 4.5 s. A listed standby behind a proxy was also taken for an unlisted one.
- **Cause:** The primary cannot tell a stopped candidate from one that was promoted and confirmed behind a partition.
- **Fix (partial):** [The proxy is recognized](standby-hidden-by-listed-cascade.md). The refusals stay, because serving without evidence breaks the staleness bound, and a commit that the candidate lacks would be [lost in its promotion](promotion-loses-acknowledged-commits.md).
- **Test:** `PromotionIT.refusesProbesAfterStandbyIsPromotedAndStoppedBetweenTwoChecks`, `StandbyMatcherTest.recordsSenderOnlyIfListedReceiverUsesAnotherServer`.
