# One failed step could restart a rebuild far below the queue's limit

- **Found by:** a review of the fixes to views and listings.
- **How it showed:** with many listings, a lock timeout discarded the progress of a long rebuild.
- **Cause:** a listing's changes were replaced once they exceeded its share of the limit, even if all other queues were empty.
- **Fix:** the changes of all listings together must also exceed the limit.
- **Test:** `ListingRebuildIT.keepsChangesBeyondShareOfLimitWhileAllListingsStayBelowIt`.
