# Once the queue's file had been large, each failed step restarted a rebuild

- **Found by:** a review.
- **Symptom:** After `listing_change` had exceeded 1 GiB, one lock timeout of a listing that was behind requested its rebuild, however few changes it had.
- **Cause:** `record_listing_problem` took the file's size for its live rows, but the file never shrinks.
- **Fix:** It estimates the listing's own changes from a sample of 4 MiB, and compares them with its share of the limit.
- **Test:** `ListingRebuildIT.replacesChangesByRebuildOnlyWhileTheyExceedLimit`.
- **Cost:** None.
