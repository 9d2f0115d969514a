# One edit of a widely shared row left a listing behind without limit

- **Found by:** a tester of listings; the unbounded delete by a review.
- **Symptom:** After an `UPDATE` of a store with 3 million offers, every step timed out.
- **Cause:** One statement found all roots of a change, and no chunk size divides it. Likewise, one statement deleted all summaries of a listing that was cleared.
- **Fix:** A step follows changes to at most a million roots. If one change reaches that many, it starts a rebuild. Summaries are deleted in chunks.
- **Test:** `ListingRebuildIT.rebuildsWhenOneChangeHasTooManyRoots`, `clearsSummariesInChunks`.
- **Cost:** A change with over a million roots recomputes the whole listing.
