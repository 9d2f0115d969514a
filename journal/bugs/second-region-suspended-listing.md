# With two regions, each step of over 200 ms invalidated its listing

- **Found by:** a tester who followed earlier testers' leads.
- **Symptom:** 15 of 15 updates of 3,000 rows made the listing behind in both regions.
- **Cause:** Each origin waited for the other's step under the lock timeout that protects migrations, and a failed step suspends the listing.
- **Fix:** `lock_listing_step` waits without that timeout, before the step locks any table of the application. The existing limit of a second on a probe's wait still applies. A listing that is behind is left to the origin that is working on it.
- **Test:** `ListingRebuildIT.awaitsStepOfOtherOriginBeyondLockTimeout`, `leavesListingThatIsBehindToOtherOrigin`.
- **Cost:** None.
