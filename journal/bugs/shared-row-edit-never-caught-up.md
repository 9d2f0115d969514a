# One edit of a widely shared row left a listing behind without limit

- **Found by:** a tester of listings; the unbounded delete by a review.
- **Symptom:** After an `UPDATE` of a store with 3 million offers, every step timed out.
- **Cause:** One statement found all roots of a change, and no chunk size divides it. Likewise, one statement deleted all summaries of a listing that was cleared.
- **Fix:** A step follows changes to at most 1,000 roots per row of its chunk, and a million in all. Beyond that it starts a rebuild. Timeouts shrink the chunk, and so that limit. Summaries are deleted in chunks.
- **Test:** `ListingRebuildIT.rebuildsWhenOneChangeHasTooManyRootsForChunk`, `clearsSummariesInChunks`.
- **Cost:** A change with over a million roots recomputes the whole listing.
