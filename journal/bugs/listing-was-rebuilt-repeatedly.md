# After one invalidation, a large listing was rebuilt repeatedly

- **Found by:** a tester of the fixes to views and listings.
- **How it showed:** a listing of 4.8 million offers kept up with 11 edits of sellers a second, each with 1,500 offers. After one `ADD COLUMN`, every rebuild was followed by another.
- **Cause:** the limit of a million roots applied to the sum over a chunk. The edits that were queued during one rebuild exceeded it together, and so started the next.
- **Fix:** a step that reaches the limit keeps its changes and retries with an eighth of them. Only a single change starts a rebuild. The limit no longer falls with the chunk size, because the timeout of a single change also starts a rebuild. An error that shrinks the worker's chunk was the other option; it would log a failure and delay the retry each time the chunk had grown back.
- **Test:** `ListingRebuildIT.appliesChangesThatHaveTooManyRootsOnlyTogether`, `rebuildsWhenOneChangeHasTooManyRoots`.
- **Cost:** each retry repeats the lookup of a million roots, at most five times in a step. Every step reads its changes by `ctid` once more.
