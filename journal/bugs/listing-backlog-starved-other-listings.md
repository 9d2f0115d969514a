# The reads of one listing that was behind starved those of another

- **Found by:** a load test of the joins that serve a listing while it is behind.
- **How it showed:** two listings were behind, one with joins of about 50 ms and one with cheap ones. With 200 readers of the first, the second's four readers got 17 answers in 12 s instead of 475, after a median of 3 s.
- **Cause:** `BypassQueue` had one queue in arrival order, and refused any new key once its oldest read had waited 250 ms.
- **Fix:** each listing has its own queue and limit. A free connection goes to the listing with the fewest running joins, and ties take turns.
- **Tests:** `BypassQueueIT.startsJoinOfAnotherListingBeforeBacklog` and `refusesNoReadForBacklogOfAnotherListing`.
- **Cost:** none measured. A read can still wait for the first of four slow joins to end.
