# A restored dump excluded a running failover candidate again

- **Found by:** an independent test of the operator's tools.
- **How it showed:** a dump was taken between `postgres exclude` and `postgres include`. After its restore the cluster was healthy, but it did not follow the candidate's promotion.
- **Cause:** an exclusion is a row, and ends by itself only once the server's start time differs from the row's.
- **Fix:** the first history of a restored database clears those start times, so each exclusion ends once its server has caught up as a standby. A server that is down stays excluded.
- **Test:** `PromotionIT.endsRestoredExclusionOfRunningStandby`.
- **Cost:** a running standby that is to stay excluded must be excluded again after a restore.
