# An edit of a widely shared row still left a small listing behind

- **Found by:** a tester of the fixes to views and listings.
- **How it showed:** a store with 9 million offers was renamed. A listing of 500 featured offers repeated a 10 s statement without limit, although its whole build takes under a second.
- **Cause:** a step limits the roots that a change reaches, but not the rows on the way to them.
- **Fix:** if a step with a single change times out, a rebuild replaces the queue. That covers every cause of such a timeout. Limiting each join would need a count for each, in every step.
- **Test:** `ListingRebuildIT.rebuildsWhenOneChangeTimesOutOnItsWayToFewRoots`.
- **Cost:** the chunk needs four timeouts to reach one change, about 45 s.
