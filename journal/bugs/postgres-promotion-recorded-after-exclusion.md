# A promotion that was recorded late undid the operator's exclusion

- **Found by:** the project's own tests, on a loaded machine.
- **How it showed:** a failover was reverted and the promoted server excluded. The backup origin then took over, and refused all reads until the server was excluded a second time.
- **Cause:** the backup had seen the promotion, and recorded it before its first round had loaded the exclusion that discards such an observation.
- **Fix:** the statement that records a promotion does nothing if the server has been excluded since the origin last looked. The exclusion waits for a record that is being written.
- **Test:** `OutageIT.backupTakesOverAfterFailoverIsReverted`, which failed this way once. It now also waits until the backup has seen the promotion.
- **Cost:** none on the read or commit path.
