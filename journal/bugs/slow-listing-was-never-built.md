# A listing with slow rows was never built

- **Found by:** a tester of listings; the growth of small chunks by a review.
- **Symptom:** A menu over 10 million offers made no progress in 110 s, and every read failed.
- **Cause:** The step waited for its late helper and then repeated that share, so the task reached the executor's timeout. Only a statement's timeout shrank the chunk. A chunk below 1,000 rows also doubled after each success, however slow.
- **Fix:** A step repeats only the shares of helpers that did not commit. `ListingChunkSize` shrinks after either timeout, down to one row, and lets a small chunk grow only up to steps of 2 s.
- **Test:** `ListingRebuildIT.repeatsNoShareOfLateHelperThatCommits`; `ListingChunkSizeTest`.
- **Cost:** A helper commits in a round trip of its own.
